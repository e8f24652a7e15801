// Counts the instructions of one thread by single steps, for machines without counters. It prints the address of each,
// between the first large write and the one after which so many bytes are written.
// It can leave the trap flag set, which ends the process or slows that thread for good. Use it only on a node that you will restart.
// cc -O2 steps.c -o steps && ./steps THREAD BYTES
#include <stdio.h>
#include <stdlib.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char **words) {
  int thread = atoi(words[1]), status;
  long most = atol(words[2]), bytes = -1;
  struct user_regs_struct registers;
  if (ptrace(PTRACE_SEIZE, thread, 0, 0) || ptrace(PTRACE_INTERRUPT, thread, 0, 0)) return perror("ptrace"), 1;
  while (waitpid(thread, &status, __WALL) > 0 && WIFSTOPPED(status) && bytes < most) {
    ptrace(PTRACE_GETREGS, thread, 0, &registers);
    if (bytes >= 0) printf("%llx\n", registers.rip);
    int isWrite = registers.orig_rax == 1 || registers.orig_rax == 20;
    if (isWrite && (long) registers.rax > 1000) bytes = bytes < 0 ? 0 : bytes + registers.rax;
    ptrace(PTRACE_SINGLESTEP, thread, 0, WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status));
  }
  // A trap that is still to come would end the process, so it runs for a moment with those dropped.
  for (int round = 0; round < 100; round++) {
    ptrace(PTRACE_CONT, thread, 0, WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status));
    usleep(1000);
    ptrace(PTRACE_INTERRUPT, thread, 0, 0);
    waitpid(thread, &status, __WALL);
  }
  ptrace(PTRACE_DETACH, thread, 0, 0);
  fprintf(stderr, "%ld\n", bytes);
}
