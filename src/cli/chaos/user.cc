#include "cli/chaos/user.h"

#include <algorithm>
#include <charconv>

#include "cli/load/clock.h"

namespace harbor::load {
namespace {

constexpr size_t kTokenBytes = 8;
// Mostly short, so that users do not all end up waiting for one paused node.
constexpr Duration kRecklessPatience[] = {150ms, 150ms, 150ms, 150ms, 150ms, 150ms, 300ms, 2s};
constexpr Duration kShunTime = 500ms;
constexpr Duration kCalmPatience = 10s;
// Half of all actions go to one log, which changes this often, so that they overlap.
constexpr Duration kFocusPeriod = 50ms;

Bytes TokenText(Token token) { return fmt::format("{:08x}", token); }
int64_t AmountOf(Token token) { return 1 + Mix(token) % 1000; }

int64_t NumberIn(BytesView text, int base) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  if (error != std::errc() || end != text.end()) Fail(Fault::kCorrupt, "{:?} is no number", text);
  return number;
}

int64_t NumberIn(const Reply& value, int base = 10) {
  return value.Is(Reply::Kind::kNil) ? 0 : NumberIn(value.text, base);
}

uint64_t CountTokens(int64_t bytes) {
  if (bytes % kTokenBytes != 0) Fail(Fault::kCorrupt, "a list has {} bytes", bytes);
  return bytes / kTokenBytes;
}

State ListIn(const Reply& value) {
  State state{.version = CountTokens(value.text.size())};
  for (size_t at = 0; at < value.text.size(); at += kTokenBytes) {
    state.tokens.push_back(NumberIn(BytesView(value.text).substr(at, kTokenBytes), 16));
  }
  return state;
}

// From the first three values: the ledger, its debit and its credit.
State LedgerIn(const Reply& values) {
  const State state = ListIn(values.At(0));
  int64_t sum = 0;
  for (const Token token : state.tokens) {
    sum += AmountOf(token);
  }
  if (NumberIn(values.At(1)) != -sum || NumberIn(values.At(2)) != sum) {
    Fail(Fault::kCorrupt, "a read saw part of a transaction: the ledger sums to {}, not {} and {}",
         sum, values.At(1).Describe(), values.At(2).Describe());
  }
  return state;
}

uint64_t VersionMade(Object object, Token token, const Reply& reply) {
  if (object == kCounter) return reply.AsInteger();
  if (object == kList) return CountTokens(reply.AsInteger());
  if (object == kLedger && reply.At(1).AsInteger() == -reply.At(2).AsInteger()) {
    return CountTokens(reply.At(0).AsInteger());
  }
  if (object == kRegister && reply.IsStatus("OK")) return token;
  Fail(Fault::kCorrupt, "a write to a {} got {}", kObjectNames[object], reply.Describe());
}

uint64_t DigestOf(const Reply& reply) {
  uint64_t digest = Mix(reply.integer) ^ Crc32c(reply.text);
  for (const Reply& item : reply.items) {
    digest = Mix(digest + DigestOf(item));
  }
  return digest;
}

}  // namespace

std::string User::PickServer(Site& site, uint32_t log) {
  if (!haunted_.empty()) return std::exchange(haunted_, "");
  if (reckless_ && dice_.OneIn(10)) return dice_.Pick(site.servers());
  return site.router().Owner(site.SlotOf(log));
}

User::Answer User::Ask(Site& site, uint32_t log, const std::vector<Command>& commands,
                       const Answer* follows) {
  const uint32_t slot = site.SlotOf(log);
  const std::string server = follows ? follows->server : PickServer(site, log);
  if (reckless_ && Now() < shunned_until_[server] && !follows) {
    problem_ = server + " was silent a moment ago";
    return {{Now(), Now()}, Outcome::kRefused, {}, server};
  }
  Bytes encoded;
  for (const Command& command : commands) {
    AppendCommand(encoded, command);
  }
  const Duration patience = reckless_ ? dice_.Pick(kRecklessPatience) : kCalmPatience;
  const Instant start = Now();
  Client::Exchange exchange = follows ? client_.Continue(encoded, commands.size(), patience)
                                      : client_.Send(server, encoded, commands.size(), patience);
  Answer answer{{start, Now()}, Outcome::kDone, std::move(exchange.replies), server};

  if (answer.replies.size() < commands.size()) {
    problem_ = exchange.failure->what();
    if (exchange.failure->fault() == Fault::kCorrupt) recorder_.AddViolation(problem_);
    answer.outcome = exchange.sent ? Outcome::kUnknown : Outcome::kRefused;
    site.router().Doubt();
    if (exchange.failure->fault() == Fault::kTimeout) shunned_until_[server] = Now() + kShunTime;
  } else if (answer.last().IsError()) {
    const Reply& first = *std::ranges::find_if(answer.replies, &Reply::IsError);
    problem_ = fmt::format("{}: {}", server, first.Describe());
    // Harbor promises that no error reply hides a write that may have happened.
    answer.outcome = Outcome::kRefused;
    if (!site.router().Follow(slot, first)) recorder_.AddError(first.text.substr(0, 24));
  }
  return answer;
}

User::Answer User::AskWaiting(uint32_t log, BytesView key, std::vector<Command> commands) {
  Answer answer = Ask(recorder_.source(), log, commands);
  const auto misses_key = [](const Reply& reply) {
    return reply.IsError() && reply.text.starts_with("ERR the key does not exist");
  };
  if (std::ranges::none_of(answer.replies, misses_key)) return answer;
  commands.insert(commands.begin(), Command{"EXISTS", Bytes(key)});
  answer = Ask(recorder_.source(), log, commands);
  if (!answer.replies.empty()) answer.replies.erase(answer.replies.begin());
  return answer;
}

bool User::Guarded(uint32_t log, const std::function<bool()>& action) {
  try {
    return action();
  } catch (const Error& error) {
    problem_ = error.what();
    recorder_.AddViolation(fmt::format("log {}, at {}: {}", log, TimeOfDay(Now()), problem_));
    return false;
  }
}

void User::Act() {
  const uint32_t logs = recorder_.source().logs();
  const uint32_t focus = Mix(Now().time_since_epoch() / kFocusPeriod) % logs;
  const uint32_t log = dice_.OneIn(2) ? focus : dice_.Below(logs);
  const uint32_t newest = recorder_.NewestGroup(log);
  const uint32_t group = dice_.OneIn(10) ? dice_.Below(newest + 1) : newest;
  const auto object = static_cast<Object>(dice_.Below(kObjectNames.size()));

  const uint64_t percent = dice_.Below(100);
  if (percent < 45) {
    Write(log, group, object);
  } else if (percent < 50) {
    Guarded(log, [&] { return IncrementUnderWatch(log, group); });
  } else if (percent < 80) {
    Read(log, group, object);
  } else if (percent < 97 || WaitForStandby(log)) {
    ReadSnapshot(recorder_.standby(), log, group);
  }
}

void User::Haunt() {
  const bool at_source = dice_.OneIn(2);
  Site& site = at_source ? recorder_.source() : recorder_.standby();
  client_.Prepare(site.servers());
  const std::optional<Site::Handoff> handoff = site.TakeHandoff();
  if (!handoff) return;
  const uint32_t log = handoff->log;
  const uint32_t group = recorder_.NewestGroup(log);
  if (!Write(log, group, kList) || (!at_source && !WaitForStandby(log))) return;

  haunted_ = handoff->former_owner;
  if (!at_source) {
    ReadSnapshot(site, log, group);
  } else if (dice_.OneIn(2)) {
    Read(log, group, kList);
  } else {
    Write(log, group, kList);
  }
}

std::vector<Command> User::WriteCommands(uint32_t log, uint32_t group, Object object, Token token) {
  const Bytes key = recorder_.Key(log, group, kObjectNames[object]);
  if (object == kCounter) return {{"INCR", key}};
  if (object == kList) return {{"APPEND", key, TokenText(token)}};
  if (object == kRegister) return {{"SET", key, TokenText(token)}};
  const Bytes amount = std::to_string(AmountOf(token));
  return {{"MULTI"},
          {"APPEND", key, TokenText(token)},
          {"DECRBY", recorder_.Key(log, group, "debit"), amount},
          {"INCRBY", recorder_.Key(log, group, "credit"), amount},
          {"EXEC"}};
}

bool User::Write(uint32_t log, uint32_t group, Object object) {
  return Guarded(log, [&] {
    const Token token = recorder_.NextToken();
    const Answer answer = Ask(recorder_.source(), log, WriteCommands(log, group, object, token));
    Operation write{.span = answer.span, .token = token, .outcome = answer.outcome};
    if (answer.done()) {
      write.state.version = VersionMade(object, token, answer.last());
      recorder_.source().NoteOwner(log, answer.server, answer.span);
    }
    // One that was never sent tells nothing.
    if (answer.outcome != Outcome::kRefused || !answer.replies.empty()) {
      recorder_.Add(log, group, object, write);
    }
    return answer.done();
  });
}

bool User::IncrementUnderWatch(uint32_t log, uint32_t group) {
  const Bytes key = recorder_.Key(log, group, kObjectNames[kCounter]);
  const Answer read = Ask(recorder_.source(), log, {{"WATCH", key}, {"GET", key}});
  if (!read.done() || read.replies[0].IsError()) {
    client_.Disconnect(read.server);
    return false;
  }
  const uint64_t next = NumberIn(read.last()) + 1;

  const Answer answer = Ask(recorder_.source(), log,
                            {{"MULTI"}, {"SET", key, std::to_string(next)}, {"EXEC"}}, &read);
  Operation write{answer.span, recorder_.NextToken(), answer.outcome, {.version = next}};
  if (answer.done() && answer.last().Is(Reply::Kind::kNil)) write.outcome = Outcome::kRefused;
  recorder_.Add(log, group, kCounter, write);
  return write.done();
}

bool User::Read(uint32_t log, uint32_t group, Object object) {
  return Guarded(log, [&] {
    const auto key = [&](std::string_view name) { return recorder_.Key(log, group, name); };
    std::vector<Command> commands = {{"GET", key(kObjectNames[object])}};
    if (object == kLedger && dice_.OneIn(2)) {
      commands = {{"MGET", key("ledger"), key("debit"), key("credit")}};
    } else if (object == kLedger) {
      commands = {{"MULTI"}, commands[0], {"GET", key("debit")}, {"GET", key("credit")}, {"EXEC"}};
    }
    const Answer answer = Ask(recorder_.source(), log, commands);
    if (!answer.done()) return false;

    Operation read{.span = answer.span};
    if (object == kCounter) read.state.version = NumberIn(answer.last());
    if (object == kRegister) read.state.version = NumberIn(answer.last(), 16);
    if (object == kList) read.state = ListIn(answer.last());
    if (object == kLedger) read.state = LedgerIn(answer.last());
    recorder_.Add(log, group, object, std::move(read));
    return true;
  });
}

bool User::ReadSnapshot(Site& site, uint32_t log, uint32_t group) {
  return Guarded(log, [&] {
    Command read = {"MGET"};
    for (const char* name : {"ledger", "debit", "credit", "counter", "list"}) {
      read.push_back(recorder_.Key(log, group, name));
    }
    const Answer answer = Ask(site, log, {read});
    if (!answer.done()) return false;

    site.NoteOwner(log, answer.server, answer.span);
    Snapshot snapshot{.span = answer.span};
    snapshot.states[kLedger] = LedgerIn(answer.last());
    snapshot.states[kCounter].version = NumberIn(answer.last().At(3));
    snapshot.states[kList] = ListIn(answer.last().At(4));
    recorder_.Add(log, group, std::move(snapshot));
    return true;
  });
}

bool User::WaitForStandby(uint32_t log) {
  const Bytes key = recorder_.Key(log, 0, "");
  const Command wait = {"HARBOR.WAIT", key, recorder_.standby().name(), reckless_ ? "120" : "2000"};
  const Answer answer = AskWaiting(log, key, {wait});
  if (!answer.done()) return false;
  if (answer.last().integer != 1) {
    problem_ = "HARBOR.WAIT timed out";
    return false;
  }
  recorder_.AddCover(log, answer.span);
  return true;
}

void User::Inspect(uint32_t log) {
  Guarded(log, [&] {
    const Bytes key = recorder_.Key(log, 0, "");
    const auto record = [&](const Answer& answer, Gauge gauge, const Reply& position) {
      recorder_.Add(log, Reading{answer.span, gauge, Position(position.AsInteger())});
    };
    const Answer source =
        Ask(recorder_.source(), log,
            {{"HARBOR.WATERMARK", key, recorder_.standby().name()}, {"HARBOR.POSITION", key}});
    if (source.done()) record(source, Gauge::kSourceLast, source.last().At(1));
    if (source.done() && !source.replies[0].IsError()) {
      const Reply& watermark = source.replies[0].At(2);
      if (!watermark.Is(Reply::Kind::kNil)) record(source, Gauge::kWatermark, watermark);
    }

    const Answer standby = Ask(recorder_.standby(), log, {{"HARBOR.POSITION", key}});
    if (!standby.done()) return false;
    record(standby, Gauge::kStandbyLast, standby.last().At(1));
    const Position held = standby.last().At(1).integer;
    const Instant start = Now();
    if (!ReadEntries(recorder_.source(), log, held + 1)) {
      recorder_.Add(log, Reading{{start, Now()}, Gauge::kTrimmedThrough, held + 1});
    }
    const Position earlier = held + 1 - std::min<Position>(held, 1 + dice_.Below(50));
    ReadEntries(recorder_.standby(), log, earlier);
    return ReadEntries(recorder_.source(), log, earlier);
  });
}

bool User::ReadEntries(Site& site, uint32_t log, Position from) {
  const Answer answer = Ask(
      site, log, {{"HARBOR.LOG", std::to_string(log), std::to_string(from), "8", "AFTER", "0"}});
  if (!answer.done()) return problem_.find("is trimmed") == std::string::npos;
  int64_t time_ms = 0;
  for (const Reply& entry : answer.last().At(1).items) {
    if (entry.At(0).AsInteger() != int64_t(from) || entry.At(1).AsInteger() < time_ms) {
      Fail(Fault::kCorrupt, "{} gave {} as entry {}", site.name(), entry.Describe(), from);
    }
    time_ms = entry.At(1).integer;
    recorder_.Add(log, SeenEntry{from++, DigestOf(entry)});
  }
  return true;
}

}  // namespace harbor::load
