#include "cli/local/local_pair.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/local/clock_skew.h"
#include "core/system/folder_lock.h"
#include "core/system/host_port.h"
#include "core/system/posix_disk.h"
#include "front/config/print.h"
#include "front/config/tls_folder.h"
#include "front/config/witness_folder.h"
#include "front/server/listeners.h"

namespace harbor {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

constexpr const char* kListFile = "processes.json";
constexpr const char* kKindNames[] = {"etcd", "link", "node", "witness"};
constexpr const char* kWitness = "witness";
constexpr const char* kHost = "127.0.0.1";
constexpr size_t kQuotedLogBytes = 1500;

fs::path PairFolder(const fs::path& folder) {
  if (!LocalPair::Exists(folder)) {
    Fail(Fault::kInvalid, "{} holds no clusters; 'harbor up' creates them", folder.string());
  }
  return fs::canonical(folder);
}

std::map<std::string, ProcessId> ListedIds(const fs::path& folder) {
  std::map<std::string, ProcessId> ids;
  const fs::path file = folder / kListFile;
  if (!fs::exists(file)) return ids;
  try {
    for (const Json& entry : Json::parse(ReadWholeFile(file))) {
      if (entry.at("pid").is_null()) continue;
      ids[entry.at("name")] = {entry.at("pid"), entry.at("birth")};
    }
  } catch (const Json::exception& error) {
    Fail(Fault::kCorrupt, "{}: {}", file.string(), error.what());
  }
  return ids;
}

WitnessEntry WitnessOf(const PairConfigs& configs) {
  return {kWitness, JoinAddress(kHost, WitnessPortsOf(configs).link)};
}

Json ListEntry(const LocalPair::Process& process) {
  Json entry = {
      {"name", process.name}, {"cluster", nullptr},       {"kind", kKindNames[Raw(process.kind)]},
      {"pid", nullptr},       {"data_dir", nullptr},      {"client", nullptr},
      {"http", nullptr},      {"birth", process.id.birth}};
  if (process.id.pid != 0) entry["pid"] = process.id.pid;
  if (process.cluster != nullptr) entry["cluster"] = process.cluster->name();
  if (process.kind == LocalPair::Kind::kNode) {
    const NodeConfig& node = process.cluster->Node(process.name);
    entry["data_dir"] = node.data_dir;
    entry["client"] = node.client_address();
    entry["http"] = node.http_address();
    entry["domain"] = node.domain;
  } else if (process.kind == LocalPair::Kind::kEtcd) {
    const EtcdMember& member = process.cluster->Etcd(process.name);
    entry["data_dir"] = member.data_dir;
    entry["client"] = member.address();
  }
  return entry;
}

}  // namespace

bool LocalPair::Exists(const fs::path& folder) { return fs::exists(folder / "link" / "state"); }

void LocalPair::Create(const PairConfigs& configs, bool with_witness) {
  if (with_witness) {
    RequireFreePort(kHost, WitnessPortsOf(configs).own, "the witness");
    RequireFreePort(kHost, WitnessPortsOf(configs).link, "the link port of the witness");
  }
  for (const Config* config : {&configs.primary, &configs.dr}) {
    if (fs::exists(config->path)) {
      Fail(Fault::kRefused, "{} exists, but 'harbor up' did not finish making it; use a new folder",
           config->path.string());
    }
    ParseConfig(ConfigText(*config), config->path);
    for (const EtcdMember& member : config->etcd) {
      harbor::RequireFreePorts(*config, member);
    }
    for (const NodeConfig& node : config->nodes) {
      harbor::RequireFreePorts(*config, node);
      RequireFreePort(node.host, ParseHostPort(node.link_address).port,
                      "the link port of " + node.name);
    }
  }
  for (const Config* config : {&configs.primary, &configs.dr}) {
    SaveConfig(config->path, ConfigText(*config));
    CreateClusterAuthority(*config);
    IssueAllCertificates(*config);
  }
  TrustEachOther(configs.primary, configs.dr);
  if (with_witness) {
    const fs::path folder = configs.primary.data_dir / kWitness;
    WriteWitnessFolder(folder, WitnessOf(configs), configs.primary);
    TrustWitness(configs.primary, kWitness, folder);
    TrustWitness(configs.dr, kWitness, folder);
  }
  const fs::path link_folder = configs.primary.data_dir / "link";
  fs::create_directories(link_folder);
  MapLinkState(link_folder / "state");
}

size_t LocalPair::KillAll(const fs::path& folder) {
  const FolderLock lock(PairFolder(folder));
  const std::map<std::string, ProcessId> ids = ListedIds(folder);
  size_t running = 0;
  for (const auto& [name, id] : ids) {
    if (id.state() == ProcessId::State::kRunning) ++running;
    id.Kill();
  }
  for (const auto& [name, id] : ids) {
    id.AwaitGone();
  }
  return running;
}

LocalPair::LocalPair(const fs::path& folder)
    : folder_(PairFolder(folder)),
      configs_{LoadConfig(folder_ / "primary.toml"), LoadConfig(folder_ / "dr.toml")} {
  for (const Config* config : {&configs_.primary, &configs_.dr}) {
    for (const NodeConfig& node : config->nodes) {
      processes_.push_back({node.name, Kind::kNode, config});
    }
    for (const EtcdMember& member : config->etcd) {
      processes_.push_back({member.name, Kind::kEtcd, config});
    }
  }
  processes_.push_back({"link", Kind::kLink});
  if (HasWitness()) processes_.push_back({kWitness, Kind::kWitness});
  ReadIds();
}

const LocalPair::Process& LocalPair::Find(std::string_view name) const {
  const auto found = std::ranges::find(processes_, name, &Process::name);
  if (found == processes_.end()) {
    Fail(Fault::kInvalid, "no process is named '{}'; see {}", name, (folder_ / kListFile).string());
  }
  return *found;
}

std::shared_ptr<LinkState> LocalPair::Link() const { return MapLinkState(folder_ / "link/state"); }

std::vector<LinkShaper::Route> LocalPair::LinkRoutes() const {
  std::vector<LinkShaper::Route> routes;
  for (const Config* config : {&configs_.primary, &configs_.dr}) {
    const auto toward = config == &configs_.dr ? LinkState::kToDr : LinkState::kToPrimary;
    for (const NodeConfig& node : config->nodes) {
      if (node.link_address == node.address()) continue;
      routes.push_back({ParseHostPort(node.link_address).port, node.port, toward});
    }
  }
  return routes;
}

bool LocalPair::HasWitness() const { return fs::exists(folder_ / kWitness); }

WitnessEntry LocalPair::LocalWitness() const { return WitnessOf(configs_); }

LinkShaper::Route LocalPair::WitnessRoute() const {
  const WitnessPorts ports = WitnessPortsOf(configs_);
  return {ports.link, ports.own};
}

std::shared_ptr<LinkState> LocalPair::LinkToWitness(const std::string& site) const {
  return MapLinkState(folder_ / "link" / (site + "-witness"));
}

std::vector<ProcessId> LocalPair::PresentIdsOf(const Config& cluster) const {
  std::map<std::string, ProcessId> listed = ListedIds(folder_);
  std::vector<ProcessId> ids;
  ids.reserve(cluster.nodes.size());
  for (const NodeConfig& node : cluster.nodes) {
    ids.push_back(listed[node.name]);
  }
  return ids;
}

std::vector<std::string> LocalPair::Start(std::span<const std::string> names) {
  const FolderLock lock(folder_);
  ReadIds();
  std::map<std::string, std::vector<std::string>> arguments;
  for (const std::string& name : names) {
    const Process& process = Find(name);
    if (process.id.state() == ProcessId::State::kRunning) continue;
    process.id.AwaitGone();
    RequireFreePorts(process);
    arguments[name] = Arguments(process);
  }

  fs::create_directories(folder_ / "logs");
  std::vector<std::string> started;
  try {
    for (Process& process : processes_) {
      if (!arguments.contains(process.name)) continue;
      process.log_start = fs::exists(LogOf(process)) ? fs::file_size(LogOf(process)) : 0;
      process.id = SpawnSelf(arguments[process.name], LogOf(process));
      process.started_here = true;
      started.push_back(process.name);
    }
  } catch (const Error&) {
    WriteList();
    throw;
  }
  WriteList();
  return started;
}

bool LocalPair::IsServing(const Process& process) const {
  switch (process.kind) {
    case Kind::kEtcd:
      return IsListening(process.cluster->Etcd(process.name).address());
    case Kind::kLink:
      return IsListening(JoinAddress(kHost, LinkRoutes().back().port));
    case Kind::kNode:
      return IsListening(process.cluster->Node(process.name).client_address());
    case Kind::kWitness:
      return IsListening(JoinAddress(kHost, WitnessRoute().node_port));
  }
  return false;
}

void LocalPair::RequireRunning(const Process& process) const {
  if (process.id.state() == ProcessId::State::kRunning) return;
  std::ifstream log(LogOf(process), std::ios::ate);
  const auto size = static_cast<uint64_t>(log.tellg());
  log.seekg(std::max(process.log_start, size - std::min(size, kQuotedLogBytes)));
  std::string tail(std::istreambuf_iterator<char>(log), {});
  if (tail.ends_with('\n')) tail.pop_back();
  Fail(Fault::kUnavailable, "{} exited. {} ends:\n{}", process.name, LogOf(process).string(), tail);
}

void LocalPair::RequireFreePorts(const Process& process) const {
  if (process.kind == Kind::kNode) {
    harbor::RequireFreePorts(*process.cluster, process.cluster->Node(process.name));
  } else if (process.kind == Kind::kEtcd) {
    harbor::RequireFreePorts(*process.cluster, process.cluster->Etcd(process.name));
  }
}

std::vector<std::string> LocalPair::Arguments(const Process& process) const {
  if (process.kind == Kind::kLink) return {"link", "--dir", folder_, "--serve"};
  if (process.kind == Kind::kWitness) {
    return {"witness", "--dir", folder_ / kWitness, "--listen",
            JoinAddress(kHost, WitnessRoute().node_port)};
  }
  std::vector<std::string> arguments = {kKindNames[Raw(process.kind)], "-c", process.cluster->path,
                                        process.name};
  if (process.kind == Kind::kNode) {
    arguments.insert(arguments.end(), {"--clock-skew-file", ClockSkewFile(folder_, process.name)});
  }
  return arguments;
}

fs::path LocalPair::LogOf(const Process& process) const {
  return folder_ / "logs" / (process.name + ".log");
}

void LocalPair::ReadIds() {
  std::map<std::string, ProcessId> ids = ListedIds(folder_);
  for (Process& process : processes_) {
    process.id = ids[process.name];
  }
}

void LocalPair::WriteList() const {
  std::vector<std::string> lines;
  for (const Process& process : processes_) {
    Json entry = ListEntry(process);
    if (process.kind == Kind::kLink) entry["data_dir"] = folder_ / "link";
    if (process.kind == Kind::kWitness) entry["data_dir"] = folder_ / kWitness;
    lines.push_back(entry.dump());
  }
  WriteWholeFile(folder_ / kListFile, fmt::format("[{}]\n", fmt::join(lines, ",\n ")));
}

}  // namespace harbor
