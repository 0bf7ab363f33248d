# curl, wget2 and aria2 joined two releases in one file

## How it showed

A download that was resumed through a channel after it had moved got the rest of the new release.

## Cause

These clients name no version when they resume, and only wget was refused.

## Fix

Any resume through a channel that names no version gets 428. A range to the end counts as one, unless it is a seek in video or audio. So does each of aria2's ranges.

## Test

`curl_joins_no_two_releases_when_it_resumes_through_a_channel`, `aria2_fetches_a_whole_file_through_a_channel_and_resumes_none` and `no_download_resumes_through_a_channel_unless_it_names_its_version`.

## Cost

Such clients resume only by the release's own name, and aria2 gets one connection through a channel.

## What failed, and what is left

Video players were first redirected to the release, so that their seeks needed no exception. ffmpeg 5.1 goes back to the first address for each seek, and failed. wget2 1.99 exits 0 after 403, 412, 428, 500 and a reset. It notices only 404, which would be false. The first version also refused ffmpeg's seeks in a replay with no extension, which a tester of the fix found.

Found by: a review.

## Ranges with an end

A download manager asks for the rest by its first and last byte, and was served. Refusing only ranges that reach the file's end would not do, since the
new release's file may be longer. So the rule is now the other way round: every range that begins past byte 0 needs a validator, unless a browser or a
known player sends it. That ended the special case for aria2. Browsers were refused in a replay with no extension, and may now seek in one. Letting them seek in all opaque bytes, as players
may, let a launcher that is built on a browser join two packs.

A script that reads a part of a file through a channel must now name the version or the release. What is left is a limit of HTTP, which the guide states.
Tests: `a_downloader_resumes_by_no_range_with_an_end_through_a_channel` and
`a_browser_seeks_through_a_channel_in_whatever_it_may_play_and_reads_parts_of_the_rest`.
