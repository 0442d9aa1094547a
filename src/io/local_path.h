// The system takes s3://bucket for a folder named "s3:", so a command would fill this machine's disk and
// report success. Every path that a user gives is checked here.
#pragma once

#include <string>
#include <string_view>

namespace tidemark {

// What to tell the user if the path is a URL, or has the form host:file or rclone's remote:bucket.
// Otherwise empty.
std::string url_problem(const std::string& path);
// Throws that as Error(kInvalid). `name` says where the path came from.
void refuse_url(std::string_view name, const std::string& path);

}  // namespace tidemark
