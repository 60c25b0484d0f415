// A session store on the JVM's heap: 75% of requests read a session, 20% add to its history, and
// 5% log in again, which leaves the old session for the collector.
import java.nio.file.*;
import java.util.*;

public class Sessions {
  static final int USERS = 48_000, SETTLE = 200_000;
  static final Random random = new Random(1);
  static String[] words;

  record Visit(String path, long time, int status) {}

  record Session(byte[] token, Map<String, String> attributes, ArrayDeque<Visit> history) {}

  static int skewed(int count) { return (int) Math.pow(count, random.nextDouble()) - 1; }

  static String word() { return words[skewed(words.length) * 7919 % words.length]; }

  static Visit visit(long time) { return new Visit("/" + word() + "/" + word(), time, 200); }

  static Session logIn(long time) {
    var session = new Session(new byte[32], new HashMap<>(), new ArrayDeque<>());
    random.nextBytes(session.token);
    for (int i = 2 + random.nextInt(6); i > 0; i--) session.attributes.put(word(), word() + " " + word());
    for (int i = random.nextInt(12); i > 0; i--) session.history.add(visit(time));
    return session;
  }

  public static void main(String[] arguments) throws Exception {
    words = Files.readAllLines(Path.of("/usr/share/dict/words")).toArray(String[]::new);
    var sessions = new HashMap<String, Session>();
    for (int user = 0; user < USERS; user++) sessions.put("user-" + user, logIn(0));
    for (long request = 0, sent = 0; sent >= 0; request++) {
      if (request == SETTLE) Files.createFile(Path.of("settled"));
      String user = "user-" + Math.floorMod((request / 100 - skewed(USERS)) * 7919, USERS);
      Session session = sessions.get(user);
      int kind = random.nextInt(100);
      if (kind < 5) {
        sessions.put(user, logIn(request));
      } else if (kind < 25) {
        session.history.add(visit(request));
        if (session.history.size() > 12) session.history.remove();
      } else {
        var reply = new StringBuilder(session.attributes.toString());
        for (Visit visit : session.history) reply.append(visit.path).append(visit.time);
        sent += reply.length();
      }
    }
  }
}
