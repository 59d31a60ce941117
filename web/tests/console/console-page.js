import { createPage } from "../support/browser.js";

const MOVED_BUTTON_PATTERN = /^".*" has just moved to the position of /;

/** One browser tab with the console of a cluster's first director. */
export class ConsolePage {
  /** The text of each confirmation dialog. */
  questions = [];
  acceptsQuestions = false;
  /**
   * The console asks before a click on a button that an update has moved in the last second. A
   * locator clicks the button of its name at any position, so that question is accepted and not
   * recorded. A test that clicks at a fixed position sets this to false.
   */
  acceptsMovedButtons = true;

  static async open(browser, cluster) {
    const tab = Object.assign(new ConsolePage(), await createPage(browser), { cluster });
    tab.page.on("dialog", (dialog) => {
      if (tab.acceptsMovedButtons && MOVED_BUTTON_PATTERN.test(dialog.message()))
        return dialog.accept();
      if (dialog.type() === "confirm") tab.questions.push(dialog.message());
      return tab.acceptsQuestions ? dialog.accept() : dialog.dismiss();
    });
    return tab;
  }

  buildUrl(view, { token = this.cluster.token, origin = this.cluster.directors[0].api_url } = {}) {
    return `${origin}/#${new URLSearchParams({ token, session: this.cluster.session, view })}`;
  }

  async openView(view, options) {
    await this.page.goto(this.buildUrl(view, options));
    await this.page.getByText(/hosts up$/).waitFor();
  }

  getButton(name, options) {
    return this.page.getByRole("button", { name, exact: true, ...options });
  }

  /** Clicks a button that saves one change, and returns the resulting manifest. */
  async saveWithButton(name) {
    const { version } = await this.cluster.callSessionApi("manifest");
    await this.getButton(name).click();
    try {
      await this.page.getByText(`Saved as version ${version + 1}`).waitFor();
    } catch (cause) {
      throw new Error(`"${name}" was not saved; questions=${this.questions}`, { cause });
    }
    return this.cluster.callSessionApi("manifest");
  }

  /** Runs `action` after the tab has sent its next change, and before the director receives it. */
  interceptChange(action) {
    const handleRoute = async (route) => {
      await action();
      await route.continue();
    };
    return this.page.route("**/changes", handleRoute, { times: 1 });
  }

  /** Clicks a button, waits until its action has ended, and returns the questions that it asked. */
  async collectQuestions(name) {
    this.questions = [];
    await this.getButton(name).click();
    await this.getButton(name, { disabled: false }).waitFor();
    return this.questions.join("\n");
  }
}
