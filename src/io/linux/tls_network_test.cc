#include "io/linux/tls_network.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <set>
#include <thread>

#include "admin/setup/authority.h"
#include "base/limits.h"
#include "daemon/files.h"
#include "io/linux/etcd_gateway.h"
#include "io/linux/fd.h"
#include "io/linux/https_server.h"
#include "io/linux/scratch_folder.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

using testing::HasSubstr;

// A TCP socket that listens on a free port of loopback, and never accepts.
struct MutePort {
  MutePort() {
    sockaddr_in where{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* raw = reinterpret_cast<sockaddr*>(&where);
    socklen_t size = sizeof where;
    ensure(::bind(socket.get(), raw, size) == 0 && ::listen(socket.get(), 1) == 0 &&
               ::getsockname(socket.get(), raw, &size) == 0,
           "a port is free");
    port = std::to_string(ntohs(where.sin_port));
  }

  Fd socket{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string port;
};

struct End {
  void start(std::unique_ptr<Connection> opened) {
    connection = std::move(opened);
    connection->start({[this](Bytes message) { messages.push_back(std::move(message)); },
                       [this] { closed = true; }});
  }

  std::unique_ptr<Connection> connection;
  std::vector<Bytes> messages;
  bool closed = false;
};

class TlsNetworkTest : public testing::TestWithParam<Traffic> {
 protected:
  TlsNetworkTest() {
    certify("ca", "ca", "");
    certify("other-ca", "ca", "");
    pool = join("pool\\/0", "ca");
    host = join("host\\/3", "ca");
    listener = pool->listen(address, [this](auto opened) { accepted = std::move(opened); }).value();
  }

  void certify(const std::string& file, const std::string& name, const std::string& signing) {
    const std::string command = fmt::format(
        "cd {0} && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc "
        "-subj '/CN={2}' -keyout {1}.key -out {1}.pem {3} 2>/dev/null",
        (folder / ".").native(), file, name, signing);
    ASSERT_EQ(std::system(command.c_str()), 0);  // NOLINT(cert-env33-c, concurrency-*)
  }

  std::unique_ptr<Network> join(const std::string& name, const std::string& signer,
                                const std::string& trusted = "ca") {
    const std::string file = fmt::format("node{}", joined++);
    certify(file, name, fmt::format("-CA {0}.pem -CAkey {0}.key", signer));
    const TlsFiles files{folder / (trusted + ".pem"), folder / (file + ".pem"),
                         folder / (file + ".key")};
    return make_tls_network(loop, files, {.io_threads = 2}).value();
  }

  void connect(Network& network) {
    client.start(
        loop.run(network.connect("localhost" + address.substr(address.find(':')), GetParam()))
            .value());
    run_until([&] { return accepted || client.closed; });
  }

  void run_until(const std::function<bool()>& condition) {
    for (const Time limit = loop.now() + 60s; !condition(); loop.run(loop.sleep(1ms))) {
      ASSERT_LT(loop.now(), limit);
    }
  }

  ScratchFolder folder;
  int joined = 0;
  LinuxLoop loop;
  std::string address = "127.0.0.1:" + MutePort().port;
  std::unique_ptr<Network> pool;
  std::unique_ptr<Network> host;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> accepted;
  End client;
  End server;
};

TEST_P(TlsNetworkTest, NamesPeersAndCarriesWholeMessagesInOrder) {
  connect(*host);
  EXPECT_EQ(client.connection->peer(), "pool/0");
  EXPECT_EQ(accepted->peer(), "host/3");
  std::vector<Bytes> sent{"", Bytes(kMaxMessageBytes, 'x')};
  for (int i = 0; i < 500; ++i) sent.emplace_back(i * 67, static_cast<char>(i));
  for (const Bytes& message : sent) client.connection->send(message);
  server.start(std::move(accepted));
  run_until([&] { return server.messages.size() == sent.size(); });
  EXPECT_TRUE(server.messages == sent);
}

TEST_P(TlsNetworkTest, AMessageThatIsTooLargeEndsOnlyItsConnection) {
  connect(*host);
  client.connection->send(Bytes(kMaxMessageBytes + 1, 'x'));
  run_until([&] { return client.closed; });
}

TEST_P(TlsNetworkTest, TellsOfALongMessageBeforeItIsWhole) {
  connect(*host);
  client.connection->send(Bytes(kMiB, 'x'));
  std::string events;
  accepted->start({[&](const Bytes&) { events += 'm'; }, [] {}, [&] { events += 'p'; }});
  run_until([&] { return events.ends_with('m'); });
  EXPECT_TRUE(events.starts_with('p'));
  accepted.reset();
}

TEST_P(TlsNetworkTest, DoesNotUseBbr) {
  connect(*host);
  size_t ends = 0;
  for (int socket = 0; socket < 1024; ++socket) {
    sockaddr_storage other{};
    socklen_t size = sizeof other;
    if (::getpeername(socket, reinterpret_cast<sockaddr*>(&other), &size) != 0) continue;
    std::array<char, 16> name{};
    size = name.size() - 1;
    if (::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size) != 0) continue;
    ++ends;
    EXPECT_FALSE(std::string_view(name.data()).starts_with("bbr"));
  }
  EXPECT_GE(ends, 2);
}

// It can fail only on a machine whose default is BBR.
TEST_P(TlsNetworkTest, LeavesBbrBeforeAConnectionIsEstablished) {
  // With its queue full, the port leaves the next caller waiting.
  const MutePort mute;
  boost::asio::io_context context;
  std::vector<boost::asio::ip::tcp::socket> queued;
  while (queued.size() < 2) {
    queued.emplace_back(context).connect(
        {boost::asio::ip::address_v4::loopback(), static_cast<uint16_t>(std::stoi(mute.port))});
  }
  auto connecting = host->connect("127.0.0.1:" + mute.port, GetParam());
  std::set<int> states;
  for (int socket = 0; socket < 1024; ++socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (socket == mute.socket.get() ||
        ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
        (info.tcpi_state != TCP_LISTEN && info.tcpi_state != TCP_SYN_SENT))
      continue;
    states.insert(info.tcpi_state);
    std::array<char, 16> name{};
    size = name.size() - 1;
    ASSERT_EQ(::getsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
    EXPECT_FALSE(std::string_view(name.data()).starts_with("bbr"));
  }
  EXPECT_THAT(states, testing::UnorderedElementsAre(TCP_LISTEN, TCP_SYN_SENT));
  EXPECT_FALSE(loop.run(std::move(connecting)));
}

TEST_P(TlsNetworkTest, MayBeDestroyedInsideItsCallback) {
  connect(*host);
  for (int i = 0; i < 3; ++i) client.connection->send("hello");
  int heard = 0;
  accepted->start({[&](const Bytes&) { ++heard, accepted.reset(); }, [] { FAIL(); }});
  run_until([&] { return client.closed; });
  EXPECT_EQ(heard, 1);
}

TEST_P(TlsNetworkTest, DropsAPeerThatDoesNotRead) {
  connect(*host);
  for (int i = 0; i < 100; ++i) client.connection->send(Bytes(kMiB, 'x'));
  run_until([&] { return client.closed; });
}

// The loop is kept busy, so an I/O thread has to stop reading, and to start again.
TEST_P(TlsNetworkTest, CarriesMoreThanASlowLoopCanTake) {
  connect(*host);
  server.start(std::move(accepted));
  constexpr int kMessages = 40;
  for (int i = 0; i < kMessages; ++i) client.connection->send(Bytes(kMiB, static_cast<char>(i)));
  std::this_thread::sleep_for(200ms);
  run_until([&] { return server.messages.size() == kMessages; });
  for (int i = 0; i < kMessages; ++i) EXPECT_EQ(server.messages[i].back(), i);
}

TEST_P(TlsNetworkTest, ABlockingConnectionTalksToAnOrdinaryOne) {
  const auto blocking = loop.run(host->connect_blocking(address)).value();
  const auto receive = [&](Duration limit) {
    std::optional<Bytes> received;
    blocking->receive(loop.now() + limit, [&](auto message) { received = std::move(message); });
    return received;
  };
  EXPECT_EQ(blocking->peer(), "pool/0");
  blocking->send("question");
  run_until([&] { return accepted != nullptr; });
  server.start(std::move(accepted));
  run_until([&] { return server.messages == std::vector<Bytes>{"question"}; });
  EXPECT_EQ(receive(1ms), std::nullopt);

  const Bytes longest(BlockingConnection::kMaxBytes, 'x');
  for (const Bytes& message : {Bytes(), longest, longest + "x"}) server.connection->send(message);
  loop.run(loop.sleep(10ms));
  EXPECT_EQ(receive(60s), "");
  EXPECT_EQ(receive(60s), longest);
  EXPECT_EQ(receive(60s), std::nullopt);
  EXPECT_FALSE(blocking->is_open());
}

TEST_P(TlsNetworkTest, RefusesACallerOfAnotherCluster) {
  connect(*join("admin", "other-ca"));
  EXPECT_FALSE(accepted);
}

TEST_P(TlsNetworkTest, RefusesAListenerOfAnotherCluster) {
  const auto stranger = join("admin", "other-ca", "other-ca");
  EXPECT_THAT(loop.run(stranger->connect(address, GetParam())).error().message,
              HasSubstr("another cluster"));
}

TEST_P(TlsNetworkTest, GivesUpOnClosedAndMutePorts) {
  listener.reset();
  EXPECT_EQ(loop.run(host->connect(address, GetParam())).error().code, Code::unreachable);
  const MutePort mute;
  EXPECT_EQ(loop.run(host->connect("127.0.0.1:" + mute.port, GetParam())).error().code,
            Code::unreachable);
}

TEST_P(TlsNetworkTest, ExplainsBadAddressesAndFiles) {
  EXPECT_THAT(loop.run(host->connect("nowhere", GetParam())).error().message,
              HasSubstr("not an address"));
  EXPECT_THAT(host->listen(address, {}).error().message, HasSubstr("in use"));
  const TlsFiles mismatched{folder / "ca.pem", folder / "node0.pem", folder / "ca.key"};
  EXPECT_THAT(make_tls_network(loop, mismatched).error().message, HasSubstr("ca.key"));
}

TEST_P(TlsNetworkTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  auto connecting = host->connect(address, GetParam());
  rlimit before{};
  ::getrlimit(RLIMIT_NOFILE, &before);
  const rlimit none{0, before.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  loop.at(loop.now() + 20ms, [&] { ::setrlimit(RLIMIT_NOFILE, &before); });
  EXPECT_TRUE(loop.run(std::move(connecting)));
}

TEST_P(TlsNetworkTest, ReadsARevocationListThatOnceFailedToOpen) {
  const auto authority =
      Authority::load({read_file(folder / "ca.pem"), read_file(folder / "ca.key")});
  const uint64_t serial = 77;
  certify("thief", "host\\/4", fmt::format("-CA ca.pem -CAkey ca.key -set_serial {}", serial));
  const auto thief =
      make_tls_network(loop, {folder / "ca.pem", folder / "thief.pem", folder / "thief.key"})
          .value();
  End stolen;
  stolen.start(loop.run(thief->connect(address, GetParam())).value());
  run_until([&] { return accepted != nullptr; });
  End robbed;
  robbed.start(std::move(accepted));

  rlimit before{};
  ::getrlimit(RLIMIT_NOFILE, &before);
  ASSERT_TRUE(write_file(folder / "ca.crl", authority->revocation_list({serial})));
  const rlimit none{0, before.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &none);
  loop.run(loop.sleep(2 * tuning::kKeyFileCheckInterval));
  stolen.connection->send("while the list cannot be opened");
  run_until([&] { return !robbed.messages.empty() || robbed.closed; });
  ::setrlimit(RLIMIT_NOFILE, &before);

  loop.run(loop.sleep(2 * tuning::kKeyFileCheckInterval));
  stolen.connection->send("afterwards");
  run_until([&] { return robbed.messages.size() == 2 || robbed.closed; });
  EXPECT_TRUE(robbed.closed);
}

INSTANTIATE_TEST_SUITE_P(Both, TlsNetworkTest, testing::Values(Traffic::urgent, Traffic::bulk));

// A client that has had one answer, and has kept its connection.
class KeptHttpsConnection : public TlsNetworkTest {
 protected:
  static constexpr uint64_t kFirstSerial = 77;

  KeptHttpsConnection() {
    certify("server", "etcd\\/0", "-CA ca.pem -CAkey ca.key");
    certify("caller", "host\\/1",
            fmt::format("-CA ca.pem -CAkey ca.key -set_serial {}", kFirstSerial));
    certify("next", "host\\/1", "-CA ca.pem -CAkey ca.key");
    start_server();
    caller = HttpsClient::make(loop, address, files_of("caller"), "etcd/0").value();
    EXPECT_EQ(call().status, 200U);
  }

  TlsFiles files_of(const std::string& name) const {
    return {folder / "ca.pem", folder / (name + ".pem"), folder / (name + ".key")};
  }

  void start_server() {
    listener.reset();
    http.emplace(loop,
                 [](HttpRequest) -> Task<HttpAnswer> { co_return HttpAnswer{.status = 200}; });
    const auto accept = [this](auto opened) {
      ++connections;
      http->accept(std::move(opened));
    };
    pool = make_tls_network(loop, files_of("server"), {.accept_http = accept}).value();
    listener = pool->listen(address, [](auto) {}).value();
  }

  void revoke_first_key() {
    const auto authority =
        Authority::load({read_file(folder / "ca.pem"), read_file(folder / "ca.key")});
    ASSERT_TRUE(write_file(folder / "ca.crl", authority->revocation_list({kFirstSerial})));
    loop.run(loop.sleep(2 * tuning::kKeyFileCheckInterval));
  }

  void install_next_key() {
    ASSERT_TRUE(write_file(folder / "caller.key", read_file(folder / "next.key")));
    ASSERT_TRUE(write_file(folder / "caller.pem", read_file(folder / "next.pem")));
  }

  HttpAnswer call() {
    return loop.run([](HttpsClient& client) -> Task<HttpAnswer> {
      co_return co_await client.post("/", "", 60s);
    }(*caller));
  }

  std::optional<HttpsServer> http;
  std::unique_ptr<HttpsClient> caller;
  int connections = 0;
};

TEST_F(KeptHttpsConnection, IsUsedAgain) {
  EXPECT_EQ(call().status, 200U);
  EXPECT_EQ(connections, 1);
}

TEST_F(KeptHttpsConnection, OutlastsACallThatIsAnsweredTooLate) {
  const Promise<> may_answer;
  const auto answer = [](Promise<> late, HttpRequest request) -> Task<HttpAnswer> {
    if (request.target == "/late") co_await late.future();
    co_return HttpAnswer{.status = 200, .body = request.target};
  };
  http.emplace(loop, std::bind_front(answer, may_answer));
  loop.run(loop.sleep(100ms));
  ASSERT_EQ(call().status, 200U);
  const int before = connections;
  EXPECT_EQ(loop.run(caller->post("/late", "", 50ms)).status, 0U);
  may_answer.set();
  loop.run(loop.sleep(100ms));
  EXPECT_EQ(call().body, "/");
  EXPECT_EQ(connections, before);
}

// The server's loop stands still, as a busy one does, while its kernel takes the connections.
TEST_F(KeptHttpsConnection, IsOpenedOnlyOnceWhileTheServerIsLate) {
  LinuxLoop own_loop;
  const auto other = HttpsClient::make(own_loop, address, files_of("caller"), "etcd/0").value();
  for (int calls = 0; calls < 5; ++calls)
    EXPECT_EQ(own_loop.run(other->post("/", "", 100ms)).status, 0U);
  const auto run_both_until = [&](const std::function<bool()>& condition) {
    run_until([&] {
      own_loop.run(own_loop.sleep(1ms));
      return condition();
    });
  };
  run_both_until([&] { return connections > 1; });
  Future<HttpAnswer> last = other->post("/", "", 60s);
  run_both_until([&] { return last.await_ready(); });
  ASSERT_TRUE(last.await_ready());
  EXPECT_EQ(last.await_resume().status, 200U);
  EXPECT_EQ(connections, 2);
}

TEST_F(KeptHttpsConnection, IsNotUsedOnceTheServerHasClosedIt) {
  start_server();
  loop.run(loop.sleep(100ms));
  EXPECT_EQ(call().status, 200U);
}

TEST_F(KeptHttpsConnection, IsNotUsedOnceItsKeyIsReplaced) {
  revoke_first_key();
  install_next_key();
  EXPECT_EQ(call().status, 200U);
}

TEST_F(KeptHttpsConnection, ItsSuccessorHasANewKeyAtOnce) {
  revoke_first_key();
  EXPECT_EQ(call().status, 0U);
  install_next_key();
  EXPECT_EQ(call().status, 200U);
}

using BusyEtcdMembers = KeptHttpsConnection;

TEST_F(BusyEtcdMembers, AreGivenLongerForAReadAfterASlowAnswer) {
  certify("server", "etcd\\/0", "-CA ca.pem -CAkey ca.key -addext subjectAltName=IP:127.0.0.1");
  start_server();
  const auto answer = [](Loop* own, HttpRequest /*request*/) -> Task<HttpAnswer> {
    co_await own->sleep(tuning::kEtcdReadTimeout + 100ms);
    co_return HttpAnswer{.status = 200, .body = "{}"};
  };
  http.emplace(loop, std::bind_front(answer, &loop));
  const auto etcd =
      EtcdGateway::make(loop, {{address, address}, files_of("caller"), "test", folder / "ca.pem"});
  ASSERT_TRUE(etcd);
  run_until([&] { return loop.run((*etcd)->list("pool/")) && loop.run((*etcd)->get("era")); });
}

// Other calls wait for a handshake that is late, so one that a partition has caught must end.
class LateHandshake : public KeptHttpsConnection {
 protected:
  LateHandshake() {
    caller = HttpsClient::make(loop, "127.0.0.1:" + mute.port, files_of("caller")).value();
  }

  static void drop_packets(const Fd& socket, uint32_t from_bytes) {
    std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, from_bytes, 0, 1),
                                      BPF_STMT(BPF_RET | BPF_K, 0),
                                      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)}};
    const sock_fprog filter{steps.size(), steps.data()};
    ASSERT_EQ(::setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  }

  // The socket that is connected to the mute port, or -1.
  int callers_end() const {
    for (int socket = 0; socket < 1024; ++socket) {
      sockaddr_in other{};
      socklen_t size = sizeof other;
      if (::getpeername(socket, reinterpret_cast<sockaddr*>(&other), &size) == 0 &&
          other.sin_family == AF_INET && std::to_string(ntohs(other.sin_port)) == mute.port)
        return socket;
    }
    return -1;
  }

  MutePort mute;
};

TEST_F(LateHandshake, EndsWithItsCallIfItHasNotReachedTheServer) {
  drop_packets(mute.socket, 100);  // Only those that open a TCP connection are shorter.
  EXPECT_EQ(loop.run(caller->post("/", "", 100ms)).status, 0U);
  EXPECT_EQ(callers_end(), -1);
}

// The caller's loop stands still after the cut, so no timer of its own can end the handshake.
TEST_F(LateHandshake, EndsOnceTheServerIsCutOff) {
  ASSERT_EQ(::fcntl(mute.socket.get(), F_SETFL, O_NONBLOCK), 0);
  Fd servers_end;
  // A call that times out before it has connected leaves no handshake.
  for (int calls = 0; calls < 100 && callers_end() < 0; ++calls) {
    EXPECT_EQ(loop.run(caller->post("/", "", 100ms)).status, 0U);
    servers_end = Fd(::accept4(mute.socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
  }
  pollfd broken{.fd = callers_end()};
  ASSERT_GE(broken.fd, 0);
  drop_packets(servers_end, 0);
  ASSERT_EQ(::poll(&broken, 1, 60'000), 1);

  const Future<HttpAnswer> next = caller->post("/", "", 60s);
  run_until([&] { return callers_end() >= 0; });
}

}  // namespace
}  // namespace tierswap
