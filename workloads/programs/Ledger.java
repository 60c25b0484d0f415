// Accounts in the H2 database, held on the JVM's heap: 60% of requests read a balance, 25% list an
// account's entries, and 15% replace an entry and change the balance.
import java.nio.file.*;
import java.sql.*;
import java.util.Random;

public class Ledger {
  static final int ACCOUNTS = 40_000, ENTRIES = 5, SETTLE = 40_000;
  static final Random random = new Random(1);
  static String[] words;

  static int skewed(int count) { return (int) Math.pow(count, random.nextDouble()) - 1; }

  static String text(int length) {
    var text = new StringBuilder();
    while (length-- > 0) text.append(words[skewed(words.length) * 7919 % words.length]).append(' ');
    return text.toString();
  }

  static void run(PreparedStatement statement, Object... values) throws SQLException {
    for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
    if (!statement.execute()) return;
    try (ResultSet rows = statement.getResultSet()) {
      while (rows.next()) rows.getString(2).hashCode();
    }
  }

  public static void main(String[] arguments) throws Exception {
    words = Files.readAllLines(Path.of("/usr/share/dict/words")).toArray(String[]::new);
    Connection db = DriverManager.getConnection("jdbc:h2:mem:");
    db.createStatement().execute("create table accounts(id bigint primary key, holder varchar, balance bigint);"
        + "create table entries(id bigint primary key, memo varchar, amount bigint)");
    var open = db.prepareStatement("insert into accounts values(?, ?, 0)");
    var enter = db.prepareStatement("insert into entries values(?, ?, ?)");
    var amend = db.prepareStatement("update entries set memo = ? where id = ?");
    var pay = db.prepareStatement("update accounts set balance = balance + ? where id = ?");
    var balance = db.prepareStatement("select * from accounts where id = ?");
    var list = db.prepareStatement("select * from entries where id between ? and ?");
    for (long id = 0; id < ACCOUNTS; id++) {
      run(open, id, text(12));
      for (int i = 0; i < ENTRIES; i++) run(enter, id * ENTRIES + i, text(15), random.nextInt(9999));
    }
    for (long request = 0; ; request++) {
      if (request == SETTLE) Files.createFile(Path.of("settled"));
      long id = Math.floorMod((request / 100 - skewed(ACCOUNTS)) * 7919, ACCOUNTS);
      int kind = random.nextInt(100);
      if (kind < 60) {
        run(balance, id);
      } else if (kind < 85) {
        run(list, id * ENTRIES, id * ENTRIES + ENTRIES - 1);
      } else {
        run(amend, text(15), id * ENTRIES + random.nextInt(ENTRIES));
        run(pay, random.nextInt(9999), id);
      }
    }
  }
}
