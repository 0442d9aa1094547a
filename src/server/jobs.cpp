#include "server/jobs.h"

namespace tidemark::server {

void post_job(Context& context, ReadTier tier, UserPtr user, TokenSharePtr share, Job job,
              Done<ReaderPtr> done) {
  Executor& pool = tier == ReadTier::kLong ? *context.long_pool : *context.short_pool;
  Task task = [&context, tier, user = std::move(user), share, job = std::move(job),
               done = std::move(done)]() mutable {
    try {
      auto reader = std::make_unique<Reader>(context.budget, tier, *user);
      job(*reader);
      done(std::move(reader));
    } catch (const TooLong&) {
      post_job(context, ReadTier::kLong, std::move(user), share, std::move(job), std::move(done));
    } catch (const Error& error) {
      done(std::unexpected(error));
    } catch (const std::bad_alloc&) {
      done(std::unexpected(Error(Code::kNoSpace, "the server is out of memory; ask for less at once")));
    }
  };
  if (!share) return pool.post(std::move(task));
  (tier == ReadTier::kLong ? share->long_reads : share->short_reads).post(pool, std::move(task));
}

}  // namespace tidemark::server
