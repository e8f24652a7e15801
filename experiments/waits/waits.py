"""Sums a node's logged waits by stack, or lists them in order: waits.py sum|list PATTERN FROM TO FILE..."""
import collections, re, sys
mode, pattern, start, end = sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4])
sums = collections.defaultdict(list)
for name in sys.argv[5:]:
    stacks = {}
    for line in open(name):
        words = line.split()
        if words[0] == 'S':
            frames = [w for w in words[2:] if not re.match(r'Node\.await|Signal|Tasks\.', w)]
            stacks[words[1]] = ' '.join(frames[:5]) if re.search(pattern, line) else None
        elif len(words) == 5 and stacks.get(words[4]) and start <= int(words[0]) / 1000 < end:
            sums[stacks[words[4]]].append(tuple(map(int, words[:3])))
if mode == 'list':
    for (at, ms, turn), stack in sorted((wait, stack) for stack in sums for wait in sums[stack]):
        print(f'{at / 1000 - start:7.2f} {ms:5} {turn:3} {stack}')
else:
    for stack, waits in sorted(sums.items(), key=lambda item: -sum(w[1] for w in item[1]))[:14]:
        print(f'n={len(waits)} sum={sum(w[1] for w in waits) / 1000:.1f} turn={sum(w[2] for w in waits) / 1000:.1f} max={max(w[1] for w in waits)} {stack}')
