"""The tables. A file is an array of generations by key, where 0 is no row. A row's cells follow from its key and generation."""
import base64, collections, random
Shape = collections.namedtuple('Shape', 'size width file_pause merge_pause edit_pause columns purged merge_hours max_changed', defaults=(False, False, 12, None))
TABLES = {
    't/wide': Shape(120000, 300, 1, 2.5, .15, columns=True),             # over 32 MiB, so in shards
    't/long': Shape(500000, 14, 2, 4, .2),
    't/mid': Shape(20000, 120, 2.5, 1.2, .15, columns=True, max_changed=20),
    't/tiny': Shape(400, 10, 1.5, .7, .15, columns=True, max_changed=30),
    'u/zero': Shape(4000, 80, 2.5, 1, .3, merge_hours=0),
    'u/purged': Shape(3000, 100, 3, 2, .3, purged=True),
    **{f'{"tuv"[i % 3]}/s{i}': Shape(250, 8, 12, 15, 0, columns=i < 3) for i in range(9)}}
SMALL = [t for t in TABLES if not TABLES[t].edit_pause]
EDITED, EXTRA = 120, 20
FIXED = ('f', 'a', 'b')
POOL = base64.b32encode(random.Random(1).randbytes(5000000)).decode()

def pad(k, g, w): o = (k * 7919 + g * 104729) % 7999000; return POOL[o:o + w]
def ident(name): return name.split('_')[0]    # a column is renamed from c7 to c7_8, and so on
def cell(name, g): return str(g) if name == 'f' else f'{ident(name)}.{g}'
def editable(t): n = TABLES[t].size; return [*range(EDITED), *range(n, n + EXTRA)]

def short(t, r, k=None):
    "A row without its key and padding, once those are checked."
    if not r: return None
    try:
        i = int(r['k'][1:]); f = r['f']
        ok = k in (None, i) and r['pad'] == (f if f[0] == 'e' else pad(i, int(f), TABLES[t].width))
    except (KeyError, ValueError, IndexError, TypeError): ok = False
    return tuple(sorted(x for x in r.items() if x[0] not in ('k', 'pad'))) if ok else (('BAD', str(r)[:400]),)
