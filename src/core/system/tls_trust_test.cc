// Who may call whom, and what the node port does with callers that are not nodes.

#include "testkit/fakes/test_node.h"
// After asio_loop.h, which mends Asio's includes.
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "core/system/posix_disk.h"

namespace harbor {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using Stream = asio::ssl::stream<tcp::socket>;

// Sends `text`, and returns all that arrives until the other side closes, and then why it did.
Bytes Exchange(auto& stream, const Bytes& text) {
  error_code error;
  asio::write(stream, asio::buffer(text), error);
  Bytes received;
  asio::read(stream, asio::dynamic_buffer(received), error);
  return received + error.message();
}

class TlsTrustTest : public testing::Test {
 protected:
  template <class Request>
  Result<Bytes> Call(TestNode& from, const TestNode& to, const Request& request) {
    return loop_.Run(Try(from.network.Call(AnyoneAt(to.address), request, kPatient)));
  }

  tcp::socket Dial() {
    tcp::socket socket(loop_.context());
    socket.connect({asio::ip::address_v4::loopback(), node_.port});
    return socket;
  }

  Bytes ExchangeOverTls(asio::ssl::context& context, const Bytes& text) {
    Stream stream(Dial(), context);
    return loop_.Run(Blocking([&] {
      error_code error;
      std::ignore = stream.handshake(Stream::client, error);
      return error ? error.message() : Exchange(stream, text);
    }));
  }

  AsioLoop loop_;
  // With one name, so that only the keys tell the clusters apart.
  TestAuthority ours_{"cluster"};
  TestAuthority theirs_{"cluster"};
  TestNode node_{loop_, ours_.Issue("node")};
  TestNode sibling_{loop_, ours_.Issue("sibling")};
  TestNode foreigner_{loop_, theirs_.Issue("node")};
};

TEST_F(TlsTrustTest, EachSideRefusesAnUnknownAuthority) {
  EXPECT_TRUE(
      FailedWith(Call(foreigner_, node_, MirrorEcho{}), Fault::kUnreachable, "not trusted"));
  theirs_.TrustAsPeer(ours_);
  EXPECT_TRUE(FailedWith(Call(foreigner_, node_, MirrorEcho{}), Fault::kUnreachable, "unknown ca"));
  EXPECT_TRUE(node_.started.empty());
}

TEST_F(TlsTrustTest, APeerMayCallOnlyMirrorMethods) {
  ours_.TrustAsPeer(theirs_);
  // The foreigner takes our authority for its own, so that it is willing to send anything.
  const auto bundle = theirs_.files().certificate;
  WriteWholeFile(bundle, ReadWholeFile(bundle) + ReadWholeFile(ours_.files().certificate));
  EXPECT_TRUE(FailedWith(Call(foreigner_, node_, Echo{}), Fault::kRefused, "may not call"));
  EXPECT_TRUE(node_.started.empty());
  EXPECT_EQ(*Call(foreigner_, node_, MirrorEcho{"batch"}), "batch");
}

TEST_F(TlsTrustTest, OnlyMirrorCallsGoToAPeer) {
  ours_.TrustAsPeer(theirs_);
  // The foreigner would serve anything to us.
  const auto bundle = theirs_.files().certificate;
  WriteWholeFile(bundle, ReadWholeFile(bundle) + ReadWholeFile(ours_.files().certificate));
  EXPECT_TRUE(FailedWith(Call(node_, foreigner_, Echo{"early"}), Fault::kRefused, "peer cluster"));
  EXPECT_EQ(*Call(node_, foreigner_, MirrorEcho{"batch"}), "batch");
  EXPECT_TRUE(FailedWith(Call(node_, foreigner_, Echo{"late"}), Fault::kRefused, "peer cluster"));
  EXPECT_EQ(foreigner_.started, std::vector<Bytes>{"batch"});
}

TEST_F(TlsTrustTest, RemovingAPeersAuthorityEndsItsConnections) {
  ours_.TrustAsPeer(theirs_);
  theirs_.TrustAsPeer(ours_);
  WriteWholeFile(ours_.peer_file().replace_filename("broken.crt"), "not a certificate");
  EXPECT_TRUE(Call(foreigner_, node_, MirrorEcho{}).ok());
  EXPECT_TRUE(Call(node_, foreigner_, MirrorEcho{}).ok());
  std::filesystem::remove(ours_.peer_file());
  loop_.Run(Until([&] { return node_.network.connections() == 0; }));
  EXPECT_TRUE(FailedWith(Call(foreigner_, node_, MirrorEcho{}), Fault::kUnreachable));
}

TEST_F(TlsTrustTest, TheAuthorityIsReplacedWithoutAFailedCall) {
  const auto check_old_and_new_connections = [&] {
    EXPECT_EQ(*Call(sibling_, node_, Echo{"old"}), "old");
    TlsNetwork fresh(loop_, sibling_.credentials);
    EXPECT_EQ(loop_.Run(fresh.Call(AnyoneAt(node_.address), Echo{"new"}, kPatient)), "new");
  };
  const TestAuthority next;
  const auto bundle = ours_.files().certificate;
  const Bytes next_root = ReadWholeFile(next.files().certificate);
  check_old_and_new_connections();
  WriteWholeFile(bundle, ReadWholeFile(bundle) + next_root);
  check_old_and_new_connections();
  for (const std::string name : {"node", "sibling"}) {
    const auto folder = bundle.parent_path();
    IssueCertificate({bundle, next.files().key}, {.name = name},
                     {folder / (name + ".crt"), folder / (name + ".key")});
    check_old_and_new_connections();
  }

  // A call made under the old authority is still running when that is withdrawn.
  Task<Bytes> held = sibling_.network.Call(AnyoneAt(node_.address), Hold{"held"}, kPatient);
  loop_.Run(Until([&] { return node_.started.back() == "held"; }));
  WriteWholeFile(bundle, next_root);
  loop_.At(Now() + 1500ms, [&] { node_.release.Notify(); });
  EXPECT_EQ(loop_.Run(std::move(held)), "held");
  check_old_and_new_connections();
}

TEST_F(TlsTrustTest, ACallerWithoutACertificateIsRefused) {
  asio::ssl::context anonymous(asio::ssl::context::tls);
  EXPECT_TRUE(
      ExchangeOverTls(anonymous, "HRBR\1").starts_with("tlsv13 alert certificate required"));
}

TEST_F(TlsTrustTest, OlderTlsIsRefused) {
  asio::ssl::context old(asio::ssl::context::tlsv12);
  EXPECT_TRUE(ExchangeOverTls(old, "HRBR\1").starts_with("tlsv1 alert protocol version"));
}

TEST_F(TlsTrustTest, GarbageEndsOnlyItsOwnConnection) {
  const tcp::socket silent = Dial();
  tcp::socket plain = Dial();
  loop_.Run(Blocking([&] { return Exchange(plain, "GET / HTTP/1.1\r\n\r\n"); }));
  EXPECT_EQ(node_.network.connections(), 1);  // So it was not left to time out with the silent one.
  const auto trusted = sibling_.credentials.MutualContext();
  for (const Bytes& text : {Bytes("hello"), "HRBR\4\4" + Bytes(100, '\xff'), Bytes("HRBR\1")}) {
    EXPECT_TRUE(ExchangeOverTls(*trusted, text).starts_with("HRBR\4\4"));
  }
  EXPECT_EQ(*Call(sibling_, node_, Echo{"fine"}), "fine");
}

TEST_F(TlsTrustTest, ADamagedRecordEndsTheConnection) {
  Stream stream(Dial(), *sibling_.credentials.MutualContext());
  loop_.Run(Blocking([&] {
    stream.handshake(Stream::client);
    return Exchange(stream.next_layer(), Bytes("\x17\3\3\0\x20", 5) + Bytes(100, 'x'));
  }));
  EXPECT_EQ(node_.network.connections(), 0);
}

TEST_F(TlsTrustTest, AConnectionThatStaysSilentIsClosed) {
  const tcp::socket silent = Dial();
  loop_.Run(Until([&] { return node_.network.connections() == 1; }));
  loop_.Run(Until([&] { return node_.network.connections() == 0; }));
}

TEST_F(TlsTrustTest, AServerOfAnotherVersionIsRefusedByNumber) {
  tcp::acceptor acceptor(loop_.context(), {asio::ip::address_v4::loopback(), 0});
  const Address address = fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port());
  Task<Bytes> served = Blocking([&, context = node_.credentials.MutualContext()] {
    Stream stream(acceptor.accept(), *context);
    stream.handshake(Stream::server);
    return Exchange(stream, "HRBR\x09\x09");
  });
  EXPECT_TRUE(FailedWith(loop_.Run(Try(sibling_.network.Call(AnyoneAt(address), Echo{}, kPatient))),
                         Fault::kRefused, "speaks wire version 9; this build speaks version 4"));
  loop_.Run(std::move(served));
}

TEST_F(TlsTrustTest, TheClientPortsContextNeedsNoClientCertificate) {
  tcp::acceptor acceptor(loop_.context(), {asio::ip::address_v4::loopback(), 0});
  Task<Done> served = Blocking([&, context = node_.credentials.ServerContext()] {
    Stream(acceptor.accept(), *context).handshake(Stream::server);
  });
  asio::ssl::context client(asio::ssl::context::tlsv12);
  client.load_verify_file(ours_.files().certificate);
  client.set_verify_mode(asio::ssl::verify_peer);
  client.set_verify_callback(asio::ssl::host_name_verification("localhost"));
  Stream stream(loop_.context(), client);
  stream.next_layer().connect(acceptor.local_endpoint());
  EXPECT_NO_THROW(stream.handshake(Stream::client));
  loop_.Run(std::move(served));
}

}  // namespace
}  // namespace harbor
