#include "group/registry.h"

#include <spdlog/spdlog.h>

#include <boost/json.hpp>

namespace tidemark::group {

namespace json = boost::json;

Error name_is_taken(const std::string& name) {
  return {
      Code::kInvalid,
      fmt::format("the name {0} now belongs to another group. If that has ended, delete /tidemark/{0} from "
                  "etcd; to join it, start this member on a new directory",
                  name)};
}

Registry::Registry(const GroupContext& context, Coordinator& coordinator)
    : context_(context),
      coordinator_(coordinator),
      database_(to_hex(bytes_of(database_id_of(context.fleet.replica.database_key())))) {
  inbox_->loop = &context.fleet.loop;
}

Registry::~Registry() {
  const std::lock_guard lock(inbox_->mutex);
  inbox_->loop = nullptr;
}

template <class T>
Done<T> Registry::on_loop(Done<T> done) {
  return [inbox = inbox_, done = std::move(done)](std::expected<T, Error> result) mutable {
    const std::lock_guard lock(inbox->mutex);
    if (inbox->loop == nullptr) return;
    inbox->loop->post(
        [done = std::move(done), result = std::move(result)]() mutable { done(std::move(result)); });
  };
}

GroupRecord Registry::parse(const Coordinator::Value& value) const {
  if (value.revision == 0) return {};
  GroupRecord record;
  std::string database;
  try {
    const json::value stored = json::parse(value.bytes);
    database = json::value_to<std::string>(stored.at("database"));
    record = {stored.at("founder").to_number<uint64_t>(), stored.at("term").to_number<Term>(),
              json::value_to<std::string>(stored.at("primary")),
              json::value_to<std::vector<std::string>>(stored.at("members"))};
    if (const json::value* jump = stored.as_object().if_contains("jump"))
      record.jump = jump->to_number<Version>();
    if (const json::value* place = stored.as_object().if_contains("committed"))
      record.committed = {place->at("term").to_number<Term>(), place->at("index").to_number<Index>()};
  } catch (const std::exception&) {
    fail(Code::kInvalid, "what etcd holds for the group {} is no group's record; delete it", context_.name);
  }
  if (database != database_)
    fail(Code::kInvalid, "the group {} is of another database, {}; choose another name", context_.name,
         database);
  return record;
}

std::string Registry::text_of(const GroupRecord& record) const {
  const json::object committed{{"term", record.committed.term}, {"index", record.committed.index}};
  return json::serialize(json::object{{"database", database_},
                                      {"founder", record.group},
                                      {"jump", record.jump},
                                      {"term", record.term},
                                      {"committed", committed},
                                      {"primary", record.primary},
                                      {"members", json::value_from(record.addresses)}});
}

std::unexpected<Error> Registry::note(std::string& kind, const Error& error) const {
  if (trouble().empty()) spdlog::warn("the group cannot change its primary for now: {}", error.what());
  kind = error.what();
  return std::unexpected(error);
}

void Registry::swap(uint64_t revision, const GroupRecord& record, Done<bool> done) {
  coordinator_.swap(
      revision, text_of(record),
      on_loop<bool>([this, done = std::move(done)](const std::expected<bool, Error>& swapped) mutable {
        if (!swapped) return done(note(write_trouble_, swapped.error()));
        write_trouble_.clear();
        done(*swapped);
      }));
}

void Registry::probe(Done<void> done) {
  constexpr uint64_t kNoSuchRevision = INT64_MAX;
  swap(kNoSuchRevision, record_, [done = std::move(done)](const std::expected<bool, Error>& swapped) mutable {
    done(swapped ? std::expected<void, Error>() : std::unexpected(swapped.error()));
  });
}

void Registry::update(std::function<void(GroupRecord&)> change, Done<GroupRecord> done) {
  coordinator_.read(
      on_loop<Coordinator::Value>([this, change = std::move(change), done = std::move(done)](
                                      const std::expected<Coordinator::Value, Error>& value) mutable {
        if (!value) return done(note(read_trouble_, value.error()));
        GroupRecord next;
        try {
          next = record_ = parse(*value);
          change(next);
        } catch (const Error& error) {
          return done(note(read_trouble_, error));
        }
        read_trouble_.clear();
        if (next == record_) return done(next);
        swap(value->revision, next,
             [this, next, done = std::move(done)](const std::expected<bool, Error>& swapped) mutable {
               if (!swapped) return done(std::unexpected(swapped.error()));
               if (*swapped) return done(record_ = next);
               done(std::unexpected(Error(Code::kConflict, "etcd's record changed meanwhile; try again")));
             });
      }));
}

void Registry::claim(GroupRecord wanted, Place end, Done<Term> done) {
  try_claim(std::move(wanted), end, std::nullopt, std::move(done));
}

void Registry::try_claim(GroupRecord wanted, Place end, std::optional<Term> found, Done<Term> done) {
  const auto met = std::make_shared<std::optional<Term>>();  // set if it goes on to take the next
  const auto take_next_term = [this, wanted, end, found, met](GroupRecord& record) {
    if (record.bars(wanted)) throw name_is_taken(context_.name);
    const Place committed = record.committed_by(wanted.group);
    if (end < committed || found.value_or(record.term) != record.term) return;
    *met = record.term;
    const Term term = std::max(record.term, wanted.term) + 1;
    record = wanted;
    record.term = term;
    record.committed = std::max(committed, wanted.committed);
  };
  update(take_next_term, [this, wanted = std::move(wanted), end, found, met,
                          done = std::move(done)](const std::expected<GroupRecord, Error>& record) mutable {
    // What came between may have been no rival's claim, but word of a commit.
    if (!record && record.error().code() == Code::kConflict && !found)
      return try_claim(std::move(wanted), end, *met, std::move(done));
    if (!record) return done(std::unexpected(record.error()));
    if (*met) return done(record->term);
    done(std::unexpected(Error(Code::kConflict, "another member has gone further meanwhile; try again")));
  });
}

}  // namespace tidemark::group
