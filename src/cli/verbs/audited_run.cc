#include "cli/verbs/audited_run.h"

#include <algorithm>

#include "cli/verbs/admin.h"
#include "cluster/etcd/etcd_store.h"
#include "core/runtime/promise.h"
#include "core/runtime/racers.h"
#include "core/system/certificates.h"
#include "front/config/tls_folder.h"

namespace harbor {
namespace {

// These change no cluster's roles, peers, nodes, users, history or data, except as clients do.
constexpr std::string_view kUnaudited[] = {
    "audit",        "backup list",    "backup run",   "backup verify", "bench",     "branch list",
    "certs export", "checkpoint",     "config check", "config list",   "etcd",      "export",
    "history get",  "init",           "log read",     "node",          "peer list", "scrub",
    "status",       "upgrade status", "verify"};

// After this the verb begins, and recording goes on beside it.
constexpr Duration kWaitAtStart = 200ms;
constexpr Duration kWaitAtEnd = 3s;

AuditedRun* current_run = nullptr;

std::string WithoutLogin(std::string word) {
  constexpr std::string_view kHidden = "***";
  size_t start = word.starts_with("--") ? word.find('=') + 1 : 0;
  // Some libraries put settings after an address, and have many names for a password.
  const size_t setting = word.find('=', word.find_first_of(",;& "));
  if (setting != std::string::npos) {
    const bool may_be_in_login = word.find('@', setting) != std::string::npos;
    word.replace(setting + 1, std::string::npos, kHidden);
    if (may_be_in_login) return word.replace(start, std::string::npos, kHidden);
  }
  const size_t scheme = word.find("://");
  const size_t at = word.rfind('@');
  const size_t query = scheme == std::string::npos ? scheme : word.find('?', scheme);
  if (scheme < at) start = scheme + 3;
  // Either may contain the other's mark.
  if (query < at && at != std::string::npos) return word.replace(start, std::string::npos, kHidden);
  if (query != std::string::npos) word.replace(query + 1, std::string::npos, kHidden);
  if (at != std::string::npos && at >= start) word.replace(start, at - start, kHidden);
  return word;
}

// Not the error's text, which may quote a file or another server.
std::string ResultOf(Result<int> outcome) {
  if (outcome.ok() && *outcome == kExitSuccess) return "ok";
  if (outcome.Is(Fault::kInvalid)) return "invalid";
  return outcome.Is(Fault::kRefused) ? "refused" : "failed";
}

Task<> FailAt(Instant deadline) {
  co_await SleepUntil(deadline);
  Fail(Fault::kTimeout, "etcd does not answer");
}

Task<Result<>> OutcomeBy(Future<> future, Instant deadline) {
  co_return co_await Try(FirstOf(Finish(future.Get()), FailAt(deadline)));
}

}  // namespace

// It has a connection of its own, since the end comes after the verb's are gone.
struct AuditedRun::Recipient {
  explicit Recipient(Config of) : config(std::move(of)) {}

  // Events are appended in turn, whatever became of the one before.
  void Send(AuditEvent event) { last = Start(scope, Append(last, std::move(event))); }

  Task<> Append(std::optional<Future<>> before, AuditEvent event) {
    if (before) std::ignore = co_await before->Outcome();
    if (!etcd) {
      const TlsFiles files = AdminTlsFiles(config);
      holder = HolderOf(files.certificate);
      etcd.emplace(MainLoop(), credentials.emplace(files), config.EtcdAddresses());
    }
    event.operator_name = holder.name;
    event.certificate = holder.serial;
    co_await AppendToTrail(*etcd, std::move(event));
  }

  const Config config;
  CertificateHolder holder;
  std::optional<TlsCredentials> credentials;
  std::optional<EtcdStore> etcd;
  std::optional<Future<>> last;
  Scope scope;
};

bool IsAudited(std::string_view verb, const Invocation& invocation) {
  return !invocation.config_path.empty() && !invocation.is_dry_run &&
         std::ranges::count(kUnaudited, verb) == 0;
}

std::string WithoutSecrets(const std::vector<std::string>& words) {
  const auto is_plain = [](char letter) { return letter > ' ' && letter <= '~' && letter != '"'; };
  std::string line;
  for (const std::string& given : words) {
    const std::string word = WithoutLogin(given);
    if (!line.empty()) line += ' ';
    line += !word.empty() && std::ranges::all_of(word, is_plain) ? word : fmt::format("{:?}", word);
  }
  return line;
}

AuditedRun::AuditedRun(const Invocation& invocation)
    : command_(WithoutSecrets(invocation.words)), id_(MainLoop().Random()) {
  HARBOR_CHECK(std::exchange(current_run, this) == nullptr);
  try {
    Include(LoadConfig(invocation.config_path));
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
    // The verb will say what is wrong with the file.
  }
}

AuditedRun::~AuditedRun() { current_run = nullptr; }

void AuditedRun::Include(const Config& config) {
  if (current_run == nullptr) return;
  const auto is_it = [&](const Recipient& one) {
    return one.config.EtcdAddresses() == config.EtcdAddresses();
  };
  if (std::ranges::any_of(current_run->recipients_, is_it)) return;
  Recipient& recipient = current_run->recipients_.emplace_back(config);
  recipient.Send({.run = current_run->id_, .time_ms = WallNow(), .command = current_run->command_});
  std::ignore = MainLoop().Run(OutcomeBy(recipient.last.value(), Now() + kWaitAtStart));
}

void AuditedRun::End(Result<int> outcome) {
  std::ignore = std::fflush(stdout);
  const std::string result = ResultOf(std::move(outcome));
  for (Recipient& recipient : recipients_) {
    recipient.Send({.run = id_, .time_ms = WallNow(), .command = command_, .result = result});
  }
  const Instant deadline = Now() + kWaitAtEnd;
  for (Recipient& recipient : recipients_) {
    const Result<> recorded = MainLoop().Run(OutcomeBy(recipient.last.value(), deadline));
    if (recorded.ok()) continue;
    fmt::print(stderr, "Note: the audit trail of {} may lack this command: {}\n",
               recipient.config.name(), recorded.error().what());
  }
}

}  // namespace harbor
