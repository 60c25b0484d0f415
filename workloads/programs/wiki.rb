# A wiki in Ruby: 93% of requests render an article with the titles of its links, and 7% edit a paragraph.
ARTICLES = 45_000
SETTLE = 60_000
WORDS = File.readlines("/usr/share/dict/words", chomp: true)
Article = Struct.new(:title, :paragraphs, :links, :views)
srand(1)

def skewed(count, shift = 0) = (shift - (count**rand).to_i) * 7919 % count
def text(length) = Array.new(length) { WORDS[skewed(WORDS.size)] }.join(" ")

articles = (0...ARTICLES).to_h do |id|
  links = Array.new(rand(1..4)) { "page/#{skewed(ARTICLES)}" }
  ["page/#{id}", Article.new(text(3), Array.new(rand(1..7)) { text(rand(15..60)) }, links, 0)]
end
(0..).each do |request|
  File.write("settled", "") if request == SETTLE
  article = articles["page/#{skewed(ARTICLES, request / 100)}"]
  if rand < 0.07
    article.paragraphs[rand(article.paragraphs.size)] = text(rand(15..60))
  else
    article.views += 1
    body = article.paragraphs.map { |paragraph| "<p>#{paragraph}</p>" }
    links = article.links.map { |link| "<a href='#{link}'>#{articles[link].title}</a>" }
    ["<h1>#{article.title}</h1>", *body, *links].join
  end
end
