package io.schemafence.testkit.dataset;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates compressible payloads: random words of a fixed dictionary. */
final class TextGenerator {
    private static final int WORD_COUNT = 512;
    private static final byte[][] WORDS =
            IntStream.range(0, WORD_COUNT).mapToObj(TextGenerator::createWord).toArray(byte[][]::new);

    private TextGenerator() {}

    static void fillWithText(byte[] output, SplittableRandom random) {
        int offset = 0;
        while (offset < output.length) {
            byte[] word = WORDS[random.nextInt(WORD_COUNT)];
            System.arraycopy(word, 0, output, offset, Math.min(word.length, output.length - offset));
            offset += word.length;
        }
    }

    private static byte[] createWord(int index) {
        SplittableRandom random = new SplittableRandom(index);
        byte[] word = new byte[random.nextInt(4, 11)];
        for (int offset = 0; offset < word.length - 1; offset++) {
            word[offset] = (byte) random.nextInt('a', 'z' + 1);
        }
        word[word.length - 1] = ' ';
        return word;
    }
}
