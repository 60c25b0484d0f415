// java Cache PORT: serves the commands of protocol.h from a map on the JVM's heap, on one thread.
// Each write leaves its key's old value for the garbage collector.
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashMap;

public class Cache {
  static final int KEY_AT = 18, KEY_BYTES = 10, GET_BYTES = 30;
  static final int VALUE_AT = 37, VALUE_BYTES = 1000, SET_BYTES = 1039;
  static final byte[] VALUE = "$1000\r\n".getBytes(), END = "\r\n".getBytes(), DONE = "+OK\r\n".getBytes();

  static final HashMap<String, byte[]> values = new HashMap<>();
  static final ByteBuffer output = ByteBuffer.allocateDirect(1 << 20);

  static byte[] field(ByteBuffer input, int at, int size) {
    var bytes = new byte[size];
    input.get(input.position() + at, bytes);
    return bytes;
  }

  static void serve(SocketChannel connection, ByteBuffer input) throws IOException {
    if (connection.read(input) < 0) {
      connection.close();
      return;
    }
    output.clear();
    for (input.flip(); input.remaining() >= GET_BYTES; ) {
      boolean reads = input.get(input.position() + 1) == '2';
      if (!reads && input.remaining() < SET_BYTES) break;
      var key = new String(field(input, KEY_AT, KEY_BYTES));
      if (reads) {
        output.put(VALUE).put(values.get(key)).put(END);
      } else {
        values.put(key, field(input, VALUE_AT, VALUE_BYTES));
        output.put(DONE);
      }
      input.position(input.position() + (reads ? GET_BYTES : SET_BYTES));
    }
    input.compact();
    for (output.flip(); output.hasRemaining(); ) connection.write(output);
  }

  public static void main(String[] arguments) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0]));
    var listener = ServerSocketChannel.open().bind(address);
    var selector = Selector.open();
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    while (true) {
      selector.select();
      for (SelectionKey ready : selector.selectedKeys()) {
        if (ready.channel() instanceof SocketChannel connection) {
          serve(connection, (ByteBuffer) ready.attachment());
        } else {
          listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false)
              .register(selector, SelectionKey.OP_READ, ByteBuffer.allocateDirect(1 << 16));
        }
      }
      selector.selectedKeys().clear();
    }
  }
}
