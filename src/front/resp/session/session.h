#pragma once

#include "front/resp/protocol/parser.h"
#include "front/resp/session/client.h"

namespace harbor::resp {

// One connection without its socket: bytes in, bytes out.
class Session {
 public:
  // `wake` asks for Step to be called soon, and must not call it itself. For `has_hung_up`, see
  // Presence.
  Session(
      Node& node, std::string address, std::function<void()> wake,
      std::function<bool()> has_hung_up = [] { return false; });
  ~Session();

  // Follow each of these three with Step.
  void Feed(BytesView bytes, Instant kept_until = {});  // See Job::kept_until.
  // No more will be fed. The requests that are complete still run, up to a blocking pop.
  void EndInput() {
    input_ended_ = true;
    pipeline_.EndInput();
  }
  // What TakeOutput last gave has been sent.
  void OutputSent();

  // The client has closed its end, and nothing has reset the connection.
  void NoteHangUp();

  // Does a bounded amount of work, and calls `wake` if there is more.
  void Step();

  // The next bytes to send. They count as held until OutputSent.
  Bytes TakeOutput();
  // If not, it will call `wake`, or it waits for its output to be taken.
  bool WantsInput();
  // How much to feed it at most. The rest is better left in the socket. Never 0.
  size_t InputRoom() const;
  // All that will ever be sent has been taken.
  bool finished() const;
  bool killed() const { return killed_; }
  bool logged_in() const { return client_.access != Access::kNone; }
  // It has nothing to do until the client sends more.
  bool idle() const { return out_of_input_ && pipeline_.empty() && !lone_ && !is_announcing_; }
  HeldInput held() const { return out_of_input_ ? pipeline_.held() : HeldInput{}; }
  // A command that may wait for ever is running.
  bool blocked() const {
    return lone_running() || pipeline_.has_late_replies() || pipeline_.blocked();
  }
  // It holds memory for a request or a large transaction that the client has yet to finish.
  bool expects_more() const;
  // It has taken every whole request, and holds a part of another.
  bool awaits_rest() const { return out_of_input_ && parser_.within_request(); }
  bool in_the_way() const { return account_.in_the_way(); }
  // Replies are held up behind a wait for a peer, which may be cut off for hours.
  bool awaits_peer() const { return pipeline_.has_late_replies(); }

 private:
  // A command that runs by itself.
  struct Lone {
    const Command* command;
    std::vector<Bytes> args;
    bool started = false;
  };

  bool lone_running() const { return lone_ && lone_->started; }
  bool HasAnsweredAll() const;
  size_t IntakeRoom() const;
  size_t ReadAheadBytes() const { return account_.allowance() / 4; }
  bool MayTakeRequests();
  void TakeRequests();
  void Dispatch(Args args, Reply& reply);
  void Refuse(std::string_view error, Reply& reply);
  size_t PrepaidBytes() const;
  void StartLone();
  Task<> RunLone();
  Task<> HoldReply(Bytes text, std::vector<Shown> shown, std::optional<Bytes>& late_reply);
  Task<> QuitSoon();
  void StartWait(const Command& command, Args args);
  Task<> RunWait(const Command& command, std::vector<Bytes> args, std::optional<Bytes>& late_reply);
  Task<Bytes> Answer(const Command& command, const std::vector<Bytes>& words);
  void NoteWrite(LogId log, BytesView key, RefusedWrites::Fate fate);
  Task<> AnnounceRedirected();
  void Advance();
  void UpdateAccount();
  size_t InputBytes() const;
  bool MayStayAsleep() const;
  size_t OutputRoom() const;

  Node& node_;
  const std::function<void()> wake_;
  Budget::Account account_;
  Parser parser_{node_.options.sizes};
  Pipeline pipeline_;
  Client client_;
  std::optional<Lone> lone_;
  Bytes output_;
  size_t sending_bytes_ = 0;
  size_t pipeline_bytes_ = 0;
  size_t request_bytes_ = 0;  // The part of that which awaits its logs.
  bool out_of_input_ = true;
  bool input_ended_ = false;
  bool killed_ = false;
  bool quits_soon_ = false;
  // No reply leaves until their owners have been told. See ExpectedWrites.
  std::map<NodeId, std::vector<uint64_t>> redirected_;
  bool is_announcing_ = false;
  size_t announced_bytes_ = 0;  // Of `output_`. They may leave during a later announcement.
  Future<> last_wait_;
  Scope scope_;
};

}  // namespace harbor::resp
