package io.schemafence.tools.bench;

import io.schemafence.cli.output.Output;
import io.schemafence.testkit.bench.Report;
import java.util.List;
import java.util.stream.Collectors;

/** Prints a benchmark's figures, with the main one last. */
final class ReportOutput {
    private ReportOutput() {}

    static void printReport(Output output, Report report, String mainFigure) {
        List<Report.Summary> summaries = report.summarizeFigures(mainFigure);
        output.printResult(
                summaries, json -> summaries.stream().map(Object::toString).collect(Collectors.joining("\n")));
    }
}
