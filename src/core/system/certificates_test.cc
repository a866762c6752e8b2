#include "core/system/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "core/system/openssl.h"
#include "core/system/posix_disk.h"
#include "testkit/fakes/test_support.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;

Result<> Load(const TlsFiles& files) {
  return Attempt([&] { TlsCredentials credentials(files); });
}

TEST(Certificates, KeysAreForTheirOwnerOnly) {
  const TestAuthority authority;
  for (const fs::path& key : {authority.files().key, authority.Issue("node").key}) {
    EXPECT_EQ(fs::status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST(Certificates, NameTheirHostsAndNoOthers) {
  const TestAuthority authority;
  const TlsFiles files = authority.Issue("etcd", CertificateUse::kEtcd, {"a.test", "::1"});
  const auto chain = ReadCertificates(files.certificate);
  EXPECT_EQ(X509_check_host(chain[0].get(), "a.test", 0, 0, nullptr), 1);
  EXPECT_EQ(X509_check_ip_asc(chain[0].get(), "::1", 0), 1);
  EXPECT_EQ(X509_check_host(chain[0].get(), "b.test", 0, 0, nullptr), 0);
  const auto two_in_one = [&] { authority.Issue("x", CertificateUse::kNode, {"a,DNS:b"}); };
  EXPECT_TRUE(FailedWith(Attempt(two_in_one), Fault::kInvalid, "a,DNS:b"));
}

TEST(Certificates, AnAuthorityIsNeverOverwritten) {
  const TestAuthority authority;
  EXPECT_TRUE(FailedWith(Attempt([&] { CreateAuthority("again", authority.files()); }),
                         Fault::kRefused, "ca.crt"));
}

TEST(TlsCredentials, RefusesUnusableFilesByName) {
  const TestAuthority authority;
  const TestAuthority other;
  const TlsFiles good = authority.Issue("node");
  EXPECT_TRUE(Load(good).ok());

  TlsFiles files = good;
  files.key = authority.Issue("second").key;
  EXPECT_TRUE(FailedWith(Load(files), Fault::kInvalid, "second.key"));
  files.key += ".missing";
  EXPECT_TRUE(FailedWith(Load(files), Fault::kNotFound, "second.key.missing"));
  files = good;
  files.authority = other.files().certificate;
  EXPECT_TRUE(FailedWith(Load(files), Fault::kInvalid, "is not valid under the authority"));
  files.authority = good.key;
  EXPECT_TRUE(FailedWith(Load(files), Fault::kInvalid, "read PEM certificates"));

  IssueCertificate(authority.files(), {.name = "old", .days = -1}, {good.certificate, good.key});
  EXPECT_TRUE(FailedWith(Load(good), Fault::kInvalid, "expired"));
}

TEST(TlsCredentials, ExpireWithTheirAuthorityIfThatComesFirst) {
  const TestAuthority authority;
  const TlsFiles files = authority.Issue("node");
  const auto expiry_if_issued_for = [&](int years) {
    IssueCertificate(authority.files(), {.name = "node", .days = years * 365},
                     {files.certificate, files.key});
    return TlsCredentials(files).Expiry();
  };
  EXPECT_LT(expiry_if_issued_for(19), expiry_if_issued_for(21));
  EXPECT_EQ(expiry_if_issued_for(21), expiry_if_issued_for(30));
}

TEST(TlsCredentials, KeepsTheOldFilesUntilTheNewAreUsable) {
  const TestAuthority authority;
  const TlsFiles files = authority.Issue("node");
  TlsCredentials credentials(files);
  const auto before = credentials.ServerContext();
  const WallMs expiry = credentials.Expiry();

  WriteWholeFile(files.key, "half a key");
  EXPECT_EQ(credentials.ServerContext(), before);
  IssueCertificate(authority.files(), {.name = "node", .days = 9}, {files.certificate, files.key});
  EXPECT_NE(credentials.ServerContext(), before);
  EXPECT_LT(credentials.Expiry(), expiry);
}

TEST(TlsCredentials, EndAPeersTrustThoughTheirOwnFilesAreUnusable) {
  const TestAuthority authority;
  const TestAuthority peer;
  authority.TrustAsPeer(peer);
  const TlsFiles files = authority.Issue("node");
  TlsCredentials credentials(files);
  const auto root = ReadCertificates(peer.files().certificate);

  WriteWholeFile(files.key, "half a key");
  const uint64_t version = credentials.Refresh();
  EXPECT_EQ(credentials.TrustIn(root[0].get()), TlsCredentials::Trust::kPeerCluster);
  fs::remove(authority.peer_file());
  EXPECT_GT(credentials.Refresh(), version);
  EXPECT_EQ(credentials.TrustIn(root[0].get()), TlsCredentials::Trust::kNone);
}

// A service is not restarted after kInvalid, and a machine may boot before its clock is set.
TEST(TlsCredentials, ThatAreNotYetValidAreAPassingFault) {
  const TestAuthority authority;
  const TlsFiles files = authority.Issue("node");
  const auto chain = ReadCertificates(files.certificate);
  X509_gmtime_adj(X509_getm_notBefore(chain[0].get()), 3600);
  X509_sign(chain[0].get(), ReadKey(authority.files().key).get(), EVP_sha256());
  PEM_write_bio_X509(BioPtr(BIO_new_file(files.certificate.c_str(), "w")).get(), chain[0].get());
  EXPECT_TRUE(FailedWith(Load(files), Fault::kUnavailable, "not yet valid"));
}

}  // namespace
}  // namespace harbor
