#include "front/config/etcd_key_pair.h"

#include <fstream>

#include "front/config/tls_folder.h"

namespace harbor {

void CheckEtcdKeyPair(const Config& config, const std::string& member) {
  const TlsFiles files = MemberTlsFiles(config, member);
  for (const auto& path : {files.certificate, files.key}) {
    std::ifstream lines(path);
    for (std::string line; std::getline(lines, line);) {
      if (!line.starts_with("\xEF\xBB\xBF-----")) continue;
      Fail(Fault::kInvalid, "{} has a byte-order mark, which etcd cannot read; save it without one",
           path.string());
    }
  }
}

}  // namespace harbor
