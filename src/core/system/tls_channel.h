#pragma once

#include "core/system/asio_loop.h"
// After asio_loop.h, which mends Asio's includes.
#include <boost/asio/ip/tcp.hpp>

#include "core/system/host_port.h"
#include "core/system/link_tcp.h"
#include "core/system/openssl.h"
#include "core/system/tls_credentials.h"

namespace harbor {

// A TCP connection with mutual TLS. It reads with one system call each time the socket is ready,
// writes with one at the end of a loop turn, and holds no buffer while idle.
class TlsChannel : public std::enable_shared_from_this<TlsChannel> {
 public:
  using Socket = boost::asio::ip::tcp::socket;
  using Trust = TlsCredentials::Trust;

  // Called from the loop, never from within a method of the channel. An Error thrown by OnSecured
  // or OnBytes ends the connection.
  class User {
   public:
    virtual void OnSecured() = 0;
    virtual void OnBytes(BytesView bytes) = 0;
    // Part of a record has come. On a slow link the rest may take seconds.
    virtual void OnPartOfRecord() {}
    // Appends what is to be sent, stopping at about `limit` bytes. Returns whether there is more.
    virtual bool Fill(Bytes& out, size_t limit) = 0;
    // The last call.
    virtual void OnClosed(const Error& why) = 0;

   protected:
    ~User() = default;
  };

  // Own it through a shared pointer, and Close it before `user` goes.
  TlsChannel(AsioLoop& loop, TlsCredentials& credentials, User& user);

  // Before Connect: the connection will cross the link, and tells `link` how it fares.
  void CrossLink(LinkTcp& link);
  // Keeps trying while the address is silent. With `check_host`, the server's certificate must name
  // the host as well as being trusted.
  void Connect(HostPort to, bool check_host);
  void Accept(Socket socket);
  // Asks for a call of Fill, once the connection is secure and has room.
  void WantToWrite();
  // There are no calls to the user after this.
  void Close();

  // Has the host's name looked up again, since whoever answers may not be who was meant.
  void DoubtAddress();
  // Whether the name that was dialled no longer leads to where this is connected.
  bool IsMisdirected() const;

  bool secured() const { return secured_; }
  // Whether it closed because of an error in TLS, rather than by a hang-up.
  bool tls_failed() const { return tls_failed_; }
  // By the authorities that are loaded now. Only once secured.
  Trust trust() const;
  Signer signer() const;
  // When the last byte arrived, or else when the channel was made.
  Instant last_heard() const { return last_heard_; }
  // How long to wait for the other side: `least`, or a few round trips if those are very long.
  Duration Patience(Duration least) const { return std::max(least, 3 * round_trip_); }

 private:
  using Endpoints = std::vector<boost::asio::ip::tcp::endpoint>;

  // Begins with the first, and fails once `refusals` more have refused.
  void Dial(Endpoints endpoints, size_t refusals);
  void GiveUpDial();
  void SetLinkOptions();
  void NoteSent(size_t bytes);
  void CountRetransmissions();
  void StartTls(bool as_server);
  void AwaitReadable();
  void Read();
  void Handshake();
  void Decrypt();
  void Write();
  void Encrypt(BytesView plain);
  void SendCiphertext();
  void WatchForStall();
  void LookForStall();
  // Runs a step, and turns its Error into OnClosed.
  void Guarded(void (TlsChannel::*step)());
  void Break(const Error& why);
  [[noreturn]] void FailTls();
  static const BIO_METHOD* BioMethod();

  AsioLoop& loop_;
  TlsCredentials& credentials_;
  User* user_;  // Null once closed.
  Socket socket_;
  SslPtr ssl_;
  std::string host_;  // As dialled.
  bool checks_host_ = false;
  std::optional<boost::asio::ip::address> reached_;
  Loop::TimerId redial_{};
  Instant last_heard_;
  Duration round_trip_{};                     // Of TCP's handshake. Until that is done, the link's.
  std::optional<Loop::TimerId> stall_watch_;  // While the socket may have bytes in flight.
  uint64_t bytes_sent_ = 0;
  // At the last look: the bytes that had been acknowledged, and `last_heard_`.
  std::pair<uint64_t, Instant> progress_;
  int looks_without_progress_ = 0;
  // Only across the link.
  LinkTcp* link_ = nullptr;
  bool has_small_packets_ = false;
  size_t segment_bytes_ = 0;
  size_t largest_packet_ = 0;
  uint64_t largest_packet_end_ = 0;  // Of the first that was so large, in `bytes_sent_`.
  uint32_t retransmitted_ = 0;
  BytesView received_;  // Ciphertext that OpenSSL has yet to take.
  Bytes unsent_;        // Ciphertext that the socket has yet to take.
  bool secured_ = false;
  size_t writes_under_key_ = 0;
  bool tls_failed_ = false;
  bool wants_to_write_ = false;
  bool write_scheduled_ = false;
  bool socket_full_ = false;
};

}  // namespace harbor
