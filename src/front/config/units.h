#pragma once

// Values as people write them, in files and on command lines. Parsers throw kInvalid, with an
// example of a good value.

#include "cluster/members/records/view.h"
#include "front/resp/auth/users.h"

namespace harbor {

// "512KiB", "1.5 GB", or a bare number of bytes.
uint64_t ParseSize(std::string_view text);
// Bytes a second, from "8MiB/s" or "100Mbit/s". The "/s" may be left out. "Mb" is refused.
uint64_t ParseRate(std::string_view text);
// "250ms", "10min", "7d". Only zero needs no unit.
Duration ParseDuration(std::string_view text);
uint64_t ParseCount(std::string_view text);
// "3x" or "rs(10,4)".
Code ParseCode(std::string_view text);
// "primary" or "standby".
Role ParseRole(std::string_view text);
// "read-only", "read-write" or "admin".
Access ParseAccess(std::string_view text);
uint16_t ParsePort(std::string_view text);

// These are exact: parsing the result gives the value back.
std::string SizeText(uint64_t bytes);
std::string DurationText(Duration time);
std::string CodeText(Code code);
std::string_view AccessText(Access access);

// Names end up in paths, certificates and metrics, so they are letters, digits, '.', '-' and '_'.
std::string ParseName(std::string_view text);
// A host name or an IP address.
std::string ParseHost(std::string_view text);
// The same, or one that stands for all of a machine's addresses.
std::string ParseListenHost(std::string_view text);
// "host:port".
Address ParseAddress(std::string_view text);

}  // namespace harbor
