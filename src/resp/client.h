#pragma once

#include "resp/pipeline.h"

namespace harbor::resp {

// A transaction between MULTI and EXEC.
struct OpenMulti {
  // Of the latest keys, if there are any.
  std::optional<uint16_t> slot;
  bool crosses_slots = false;
  // A command was refused, so EXEC will be.
  bool spoiled = false;
  Batch commands;
};

// What WATCH has set up for the next EXEC.
struct Watching {
  std::optional<uint16_t> slot;
  // A key could not be watched, so it counts as changed.
  bool failed = false;
  size_t bytes = 0;
  std::vector<std::shared_ptr<KeyWatch>> watches;
};

// What commands know of a connection.
struct Client {
  Node& node;
  Pipeline& pipeline;
  const uint64_t id;
  const std::string address;
  // Closes the connection soon, whatever it is doing.
  const std::function<void()> kill;

  const Instant connected = Now();
  Protocol protocol = Protocol::kResp2;
  std::string user;
  Access access = Access::kNone;
  std::string name;
  std::string library;
  std::string library_version;
  std::optional<OpenMulti> multi;
  Watching watching;
  // Take no more requests, and close after the replies so far.
  bool quitting = false;

  // Returns it to the state of a new connection.
  void Reset();
};

// The slot of a request's keys. Throws a Rejection if they are in several, or one is too long.
uint16_t SlotOfKeys(const Command& command, Args args);

// Adds a request to the client's open transaction. Throws a Rejection if it cannot be part of one.
void QueueInMulti(Client& client, const Command& command, Args args);

// Answers "<group> HELP".
void ReplyHelp(Client& client, Args args, Reply& reply);

}  // namespace harbor::resp
