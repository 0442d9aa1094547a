// The places of the records of some pages that have several patches. Following a chain from one record to the
// next takes a lookup for each, and every checkpoint does so for the same hot pages. Thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <mutex>
#include <span>
#include <vector>

#include "page/ref.h"

namespace tidemark {

// The Ref::where of a page's patches, newest first, and then of its whole record.
using ChainPlaces = boost::container::small_vector<uint64_t, 4>;

class ChainNotes {
 public:
  static constexpr size_t kLongest = 9;

  // It forgets them all.
  void resize(size_t bytes) {
    std::vector<Note> notes(bytes / sizeof(Note));
    const std::lock_guard lock(mutex_);
    notes_.swap(notes);
  }

  // It may push out any other.
  void add(uint64_t where, std::span<const uint64_t> earlier) {
    const std::lock_guard lock(mutex_);
    if (notes_.empty() || earlier.size() >= kLongest) return;
    Note& note = note_for(Ref{.where = where}.place()) = {where};
    std::ranges::copy(earlier, note.begin() + 1);
  }

  // Empty if it is not known.
  ChainPlaces find(uint64_t where) {
    const std::lock_guard lock(mutex_);
    if (notes_.empty()) return {};
    const Note& note = note_for(Ref{.where = where}.place());
    return {note.begin(), note.front() == where ? std::ranges::find(note, 0) : note.begin()};
  }

  void erase(Place place) {
    const std::lock_guard lock(mutex_);
    if (!notes_.empty() && Ref{.where = note_for(place).front()}.place() == place) note_for(place) = {};
  }

 private:
  using Note = std::array<uint64_t, kLongest>;  // ends with zeros

  Note& note_for(Place place) { return notes_[(place * 0x9e3779b97f4a7c15 >> 32) * notes_.size() >> 32]; }

  std::mutex mutex_;
  std::vector<Note> notes_;
};

}  // namespace tidemark
