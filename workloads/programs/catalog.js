// A shop's catalog in Node.js: 85% of requests render a product and two related ones as JSON, 12%
// add a review, and 3% replace the product.
const fs = require('fs');
const PRODUCTS = 45000, SETTLE = 100000;
const words = fs.readFileSync('/usr/share/dict/words', 'latin1').split('\n');

const below = count => Math.floor(Math.random() * count);
const skewed = count => Math.floor(count ** Math.random()) - 1;
const text = length => Array.from({length}, () => words[skewed(words.length) * 7919 % words.length]).join(' ');
const review = () => ({stars: below(5), text: text(5 + below(20))});
const product = id => ({
  id, title: text(5), description: text(20 + below(60)), price: below(99999) / 100,
  related: [skewed(PRODUCTS) * 7919 % PRODUCTS, below(PRODUCTS)],
  reviews: Array.from({length: below(6)}, review),
});

const products = new Map();
for (let id = 0; id < PRODUCTS; id++) products.set(`sku-${id}`, product(id));
for (let request = 0; ; request++) {
  if (request === SETTLE) fs.writeFileSync('settled', '');
  const id = (PRODUCTS + Math.floor(request / 200) - skewed(PRODUCTS)) * 7919 % PRODUCTS;
  const found = products.get(`sku-${id}`), kind = below(100);
  if (kind < 3) products.set(`sku-${id}`, product(id));
  else if (kind < 15) found.reviews = [review(), ...found.reviews.slice(0, 4)];
  else JSON.stringify([found, found.related.map(other => products.get(`sku-${other}`).title)]);
}
