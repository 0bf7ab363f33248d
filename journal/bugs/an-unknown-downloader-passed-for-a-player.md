# An unknown downloader passed for a player

**How it showed.** A client with a `User-Agent` of its own resumed video through a channel that had moved, and joined two releases.

**Cause.** In video and audio, every range counted as a seek unless it came from a known downloader.

**Fix.** It now counts as a resume unless it comes from a browser or a known player. The first list lacked the players of Windows and Android,
which game engines use, and a review added them. Only ffmpeg was run. The others' requests are as public sources record them.

**Test.** `a_downloader_under_another_name_resumes_no_video_through_a_channel`.

**Cost.** An unknown player gets 428 for a seek through a channel, unless it names the version or says that it plays.

**Left.** A resume by ranges with an end is the very request that a read of one range is, and a downloader can pose as a browser.

Found by: a review.
