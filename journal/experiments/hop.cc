// CPU of one request/reply hop between processes over loopback TCP, with epoll and one thread a
// side.
//   g++ -O2 -std=c++20 hop.cc -o hop -lssl -lcrypto;  ./hop tls|plain HOLDERS BYTES GAP_US
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

constexpr int kPort = 23900, kReplyBytes = 24, kRounds = 2000;

struct Link {
  int fd;
  SSL* ssl = nullptr;
  void Send(const char* p, int n) { (void)!(ssl ? SSL_write(ssl, p, n) : write(fd, p, n)); }
  int Receive(char* p, int n) { return ssl ? SSL_read(ssl, p, n) : read(fd, p, n); }
};

SSL_CTX* Context() {
  SSL_CTX* context = SSL_CTX_new(TLS_method());
  EVP_PKEY* key = EVP_EC_gen("P-256");
  X509* cert = X509_new();
  X509_gmtime_adj(X509_getm_notBefore(cert), 0);
  X509_gmtime_adj(X509_getm_notAfter(cert), 3600);
  X509_set_pubkey(cert, key);
  X509_sign(cert, key, EVP_sha256());
  SSL_CTX_use_certificate(context, cert);
  SSL_CTX_use_PrivateKey(context, key);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_num_tickets(context, 0);
  return context;
}

Link Open(int fd, SSL_CTX* context, bool server, int poller, uint32_t tag) {
  const int on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  Link link{fd};
  if (context) {
    SSL_set_fd(link.ssl = SSL_new(context), fd);
    server ? SSL_accept(link.ssl) : SSL_connect(link.ssl);
  }
  epoll_event event{EPOLLIN, {.u32 = tag}};
  epoll_ctl(poller, EPOLL_CTL_ADD, fd, &event);
  return link;
}

double CpuUs(int who) {
  rusage use;
  getrusage(who, &use);
  return (use.ru_utime.tv_sec + use.ru_stime.tv_sec) * 1e6 + use.ru_utime.tv_usec +
         use.ru_stime.tv_usec;
}

int main(int, char** argv) {
  SSL_CTX* context = std::string(argv[1]) == "tls" ? Context() : nullptr;
  const int holders = atoi(argv[2]), bytes = atoi(argv[3]), gap_us = atoi(argv[4]), on = 1;
  static char buffer[16384];
  epoll_event events[64];
  sockaddr_in address{AF_INET, htons(kPort), {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, (sockaddr*)&address, sizeof address) || listen(listener, 64)) return 1;
  for (int i = 0; i < holders; ++i) {
    if (fork() != 0) continue;
    const int poller = epoll_create1(0);
    Link link = Open(accept(listener, nullptr, nullptr), context, true, poller, 0);
    for (int round = 0; round < kRounds; ++round) {
      epoll_wait(poller, events, 64, -1);
      link.Receive(buffer, sizeof buffer);
      link.Send(buffer, kReplyBytes);
    }
    _exit(0);
  }
  const int poller = epoll_create1(0);
  std::vector<Link> links;
  for (int i = 0; i < holders; ++i) {
    const int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, (sockaddr*)&address, sizeof address)) return 1;
    links.push_back(Open(fd, context, false, poller, i));
  }
  usleep(100000);  // Or a callee might read the first request ahead, with its handshake.
  std::vector<double> took;
  const double before = CpuUs(RUSAGE_SELF);
  for (int round = 0; round < kRounds; ++round) {
    if (gap_us) usleep(gap_us);
    const auto start = std::chrono::steady_clock::now();
    for (Link& link : links)
      link.Send(buffer, bytes);
    for (int left = holders; left > 0;) {
      const int ready = epoll_wait(poller, events, 64, -1);
      for (int i = 0; i < ready; ++i)
        left -= links[events[i].data.u32].Receive(buffer, sizeof buffer) > 0;
    }
    took.push_back((std::chrono::steady_clock::now() - start).count() / 1e3);
  }
  const double own = CpuUs(RUSAGE_SELF) - before;
  while (wait(nullptr) > 0) {
  }
  std::ranges::sort(took);
  const double hops = double(kRounds) * holders;
  printf(
      "%-5s x%-2d %5d B gap %4d us: CPU/hop %.1f us (caller %.1f, callee %.1f); round p50 %.0f "
      "us\n",
      argv[1], holders, bytes, gap_us, (own + CpuUs(RUSAGE_CHILDREN)) / hops, own / hops,
      CpuUs(RUSAGE_CHILDREN) / hops, took[kRounds / 2]);
}
