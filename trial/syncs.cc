// Times small synced writes: syncs MODE THREADS
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <mutex>
#include <thread>
#include <vector>
using namespace std; using namespace chrono;
pair<long,long> Ops() { ifstream f("/sys/block/vda/stat"); long v[17]; for (long& x : v) f >> x; return {v[4], v[15]}; }
double Cpu() { rusage u; getrusage(RUSAGE_SELF, &u); return (u.ru_utime.tv_sec + u.ru_stime.tv_sec) * 1e6 + u.ru_utime.tv_usec + u.ru_stime.tv_usec; }
int main(int, char** v) {
  const string mode = v[1]; const int n = atoi(v[2]), rounds = n > 3 ? 100 : 600;
  char* b = (char*)aligned_alloc(4096, 4096); memset(b, 1, 4096);
  vector<int> fds;
  for (int i = 0; i < n; ++i) {
    string p = "/tmp/syncs." + to_string(i); int f = open(p.c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
    for (int j = 0; j < 512; ++j) pwrite(f, b, 4096, j * 4096);
    fsync(f); close(f);
    fds.push_back(open(p.c_str(), O_RDWR | (mode[0] == 'd' ? O_DIRECT : 0) | (mode == "dsync" || mode == "bsync" ? O_DSYNC : 0)));
  }
  vector<long> slowest(rounds); mutex m; auto o = Ops(); double c = Cpu(); auto t0 = steady_clock::now() + 5ms;
  { vector<jthread> ts;
    for (int f : fds) ts.emplace_back([&, f] { for (int r = 0; r < rounds; ++r) {
      this_thread::sleep_until(t0 + r * (n > 3 ? 5ms : 1ms)); auto t = steady_clock::now();
      if (mode[0] == 'd') pwrite(f, b, 4096, r * 600 / 4096 * 4096); else if (mode != "flush") pwrite(f, b, 600, r * 600);
      if (mode != "dsync" && mode != "bsync" && mode != "donly") fdatasync(f);
      long us = (steady_clock::now() - t) / 1us; lock_guard l(m); slowest[r] = max(slowest[r], us); } }); }
  c = Cpu() - c; auto e = Ops(); sort(slowest.begin(), slowest.end()); double all = n * rounds;
  printf("%s x%d p50 %ld p99 %ld cpu %.0f w %.2f f %.2f\n", v[1], n, slowest[rounds / 2], slowest[rounds * 99 / 100], c / all, (e.first - o.first) / all, (e.second - o.second) / all);
}
