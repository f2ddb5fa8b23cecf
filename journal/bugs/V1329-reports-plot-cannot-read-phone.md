# V1329: The report's plot cannot be read on a phone, and shows a half-checked day as green

Status: open
Class: OTHER

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
Steps: Open the report on a phone.
Expected: A plot that can be read.
Got: Labels of 5.5 px. A day that was 48% checked is a full green bar.

**Test.** None in this repository fails for it yet.
