// EVAL, EVALSHA, their _RO forms, and SCRIPT.

#include "front/resp/scripting/script_api.h"
#include "front/resp/scripting/scripts.h"
#include "front/resp/session/client.h"

namespace harbor::resp {
namespace {

// Why a script may not write.
enum Bar { kNoBar, kReadOnlyCommand, kReadOnlyUser, kStandby, kNoKeys };

template <Bar kBar>
void CheckWrite() {
  if (kBar == kReadOnlyCommand) {
    Reject("ERR Write commands are not allowed from read-only scripts.");
  }
  if (kBar == kReadOnlyUser) Reject("NOPERM this user has no permissions to write");
  if (kBar == kNoKeys) Reject("ERR a script must declare a key in the slot that it writes to");
  // This ends its transaction too, whose other writes the log may take by now.
  if (kBar == kStandby) Fail(Fault::kReadOnly, "the script arrived at a standby");
}

template <Bar kBar>
void Eval(const Call& call) {
  const auto script = NamesScriptBySha(call.args) ? call.scripts.Find(call.args[1])
                                                  : std::make_shared<const Script>(call.args[1]);
  if (!script) throw Abort("NOSCRIPT No matching script. Please use EVAL.");
  const auto began = std::chrono::steady_clock::now() - call.script_time;
  try {
    call.data.Attempt([&] {
      call.scripts.Run(*script, call,
                       script->no_writes ? CheckWrite<kReadOnlyCommand> : CheckWrite<kBar>);
    });
  } catch (const Rejection&) {
    // To undo it takes as long as the whole transaction is large.
    call.script_time =
        std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
    throw;
  }
}

// A script that may not write runs as a read, beside the log's writes.
template <Bar kBar>
const Command& Form() {
  static const Command kForm = {.name = "eval",
                                .access = kBar == kNoBar ? Access::kReadWrite : Access::kReadOnly,
                                .keys = {.counted = true},
                                .on_keys = Eval<kBar>,
                                .writes_on_primary = kBar == kStandby};
  return kForm;
}

template <bool kMayWrite>
const Command& ChooseForm(Client& client, Args args) {
  const bool has_keys = !CountedKeys(args).empty();
  Node& node = client.node;
  // Now, since an EVALSHA that follows for another log may run first.
  if (!NamesScriptBySha(args)) node.jobs->scripts.Add(std::make_shared<const Script>(args[1]));
  node.jobs->scripts.shown_time().NotePresent(node.router.Date());
  if (!kMayWrite) return Form<kReadOnlyCommand>();
  if (client.access < Access::kReadWrite) return Form<kReadOnlyUser>();
  if (!has_keys) return Form<kNoKeys>();
  if (client.follows) return Form<kNoBar>();
  const Route route = node.RouteOf(node.LogOf(*SlotOfKeys(Form<kNoBar>(), args)));
  const Settings& settings = route.here ? route.here->settings() : node.view().settings;
  return settings.TakesWrites() ? Form<kNoBar>() : Form<kStandby>();
}

void Load(Client& client, Args args, Reply& reply) {
  const auto script = std::make_shared<const Script>(args[2]);
  client.node.jobs->scripts.Add(script);
  reply.Bulk(script->sha);
}

Task<> CompileAndLoad(Client& client, Args args, Reply& reply) {
  auto compile = [jobs = client.node.jobs, script = Script(args[2])]() -> std::string {
    try {
      jobs->scripts.Compile(script);
      return "";
    } catch (const Rejection& rejection) {
      return rejection.what();
    }
  };
  const std::string error = co_await Blocking(std::move(compile));
  if (!error.empty()) throw Rejection(error);
  Load(client, args, reply);
}

void Exists(Client& client, Args args, Reply& reply) {
  reply.Array(args.size() - 2);
  for (const BytesView sha : args.subspan(2)) {
    reply.Integer(client.node.jobs->scripts.Find(sha) != nullptr);
  }
}

void Flush(Client& client, Args args, Reply& reply) {
  if (args.size() > 3 || (args.size() == 3 && !Is(args[2], "sync") && !Is(args[2], "async"))) {
    Reject("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  }
  client.node.jobs->scripts.Clear();
  reply.Ok();
}

// The connection's earlier scripts must still be found.
Task<> FlushInTurn(Client& client, Args args, Reply& reply) {
  co_return Flush(client, args, reply);
}

void Kill(Client& /*client*/, Args /*args*/, Reply& /*reply*/) {
  Reject("NOTBUSY No script needs killing: each ends by itself at script_timeout.");
}

Command Evaluating(std::string_view name, std::string_view usage,
                   decltype(Command::choose) choose) {
  return {.name = name, .usage = usage, .arity = -3, .keys = {.counted = true}, .choose = choose};
}

Command InTurn(Command command, decltype(Command::alone) handler) {
  command.alone = handler;
  return command;
}

}  // namespace

Commands ScriptCommands() {
  using enum Access;
  constexpr std::string_view kByText = "script count [key ...] [argument ...]";
  constexpr std::string_view kBySha = "sha1 count [key ...] [argument ...]";
  return {
      Evaluating("eval", kByText, ChooseForm<true>),
      Evaluating("evalsha", kBySha, ChooseForm<true>),
      Evaluating("eval_ro", kByText, ChooseForm<false>),
      Evaluating("evalsha_ro", kBySha, ChooseForm<false>),
      Group("script"),
      InTurn(AtOnce("script|load", "script", 3, kReadOnly, Load), CompileAndLoad),
      AtOnce("script|exists", "sha1 [sha1 ...]", -3, kReadOnly, Exists),
      InTurn(ChangingNode(AtOnce("script|flush", "[SYNC|ASYNC]", -2, kReadWrite, Flush)),
             FlushInTurn),
      AtOnce("script|kill", "", 2, kReadOnly, Kill),
      AtOnce("script|help", "", 2, kReadOnly, ReplyHelp),
  };
}

}  // namespace harbor::resp
